#include "mpi/state/arrays.hpp"

#include "mpi/datatype/cursor.hpp"
#include "mpi/memory/heap.hpp"

namespace tidelock::mpi::state {
namespace {

struct Array {
  void* buffer = nullptr;
  std::int64_t count = 0;
  DatatypePtr type;
};

// Never destroyed, since they may outlive the table of datatypes.
auto& arrays = *new std::map<std::string, Array, std::less<>>;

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
    for (Cursor cursor(*array.type, array.count); !cursor.done();) {
      Run& run = runs.emplace_back(cursor.next(cursor.remaining()));
      run.offset = reinterpret_cast<std::int64_t>(byte_at(array.buffer, run.offset));
    }
    if (padding_after(bytes) != 0)
      runs.push_back(run_of(wire::bytes_of(padding).first(padding_after(bytes))));
  }
  table = contents.encode();
  runs.front() = run_of(table);
}

}  // namespace tidelock::mpi::state
