#include "mpi/state/arrays.hpp"

#include "data/strided.hpp"
#include "mpi/memory/heap.hpp"
#include "wire/array_table.hpp"
#include "wire/rma.hpp"

namespace tidelock::mpi::state {
namespace {

struct Array {
  void* buffer = nullptr;
  std::int64_t count = 0;
  DatatypePtr type;
};

// Never destroyed, since they may outlive the table of datatypes.
auto& arrays = *new std::map<std::string, Array, std::less<>>;

std::int64_t address_of(const Array& array, std::int64_t offset) {
  return reinterpret_cast<std::int64_t>(byte_at(array.buffer, offset));
}

// As one item.
void add_layout(std::vector<Run>& table, const Array& array, const Layout& layout) {
  const std::size_t mark = table.size();
  table.emplace_back();
  for (const Run& run : layout.runs) table.emplace_back(run).offset = address_of(array, run.offset);
  for (const Layout& part : layout.parts) add_layout(table, array, part);
  const auto entries = static_cast<std::int64_t>(table.size() - mark - 1);
  table[mark] = wire::repeat_mark(entries, layout.repeats, layout.period);
}

// It has some bytes.
void add_array(std::vector<Run>& table, const Array& array) {
  const Datatype& type = *array.type;
  const auto [begin, end] = type.span(array.count);
  if (const auto place = memory::Block::find(byte_at(array.buffer, begin), end - begin))
    table.push_back(wire::arena_mark(static_cast<std::int64_t>(*place) - address_of(array, begin)));
  if (!type.dense) return add_layout(table, array, type.layout.repeated(array.count, type.extent));
  table.push_back({address_of(array, begin), end - begin});
}

}  // namespace

void protect(std::string_view label, void* buffer, std::int64_t count, const Datatype& type) {
  type.checked_bytes(buffer, count);
  auto found = arrays.find(label);
  if (found == arrays.end()) found = arrays.emplace(label, Array{}).first;
  found->second = {buffer, count, type.share()};
}

void unprotect(std::string_view label) {
  if (const auto found = arrays.find(label); found != arrays.end()) arrays.erase(found);
}

std::int64_t protected_bytes() {
  std::int64_t bytes = 0;
  for (const auto& [label, array] : arrays) bytes += array.type->bytes(array.count);
  return bytes;
}

wire::CheckpointArrays describe(std::span<const Run> runs) {
  return {reinterpret_cast<std::uint64_t>(runs.data()), runs.size(), memory::program_mark()};
}

Segment::Segment() : runs(1) {
  for (const auto& [label, array] : arrays) {
    const std::int64_t bytes = contents.sizes[label] = array.type->bytes(array.count);
    if (bytes > 0) add_array(runs, array);
    if (!array.type->dense && !all_addresses)
      all_addresses.emplace(ContextId{}, nullptr, wire::kFarthest, nullptr);
    if (padding_after(bytes) != 0)
      runs.push_back(run_of(wire::bytes_of(padding).first(padding_after(bytes))));
  }
  table = contents.encode();
  runs.front() = run_of(table);
}

}  // namespace tidelock::mpi::state
