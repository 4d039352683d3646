#include "protocol/checkpoint/arrays.hpp"

#include "base/buffer.hpp"
#include "data/strided.hpp"
#include "protocol/checkpoint/array_map.hpp"
#include "wire/array_table.hpp"
#include "wire/rma.hpp"

namespace tidelock::protocol::checkpoint {
namespace {

constexpr std::uint64_t kRunsAtOnce = 2048;  // so that a false count takes no memory
constexpr std::int64_t kPage = 4096;         // or a part of one

// None if it cannot be read.
std::optional<std::vector<Run>> read_table(Memory& all, const wire::CheckpointArrays& arrays) {
  if (arrays.runs >= wire::kFarthest) return std::nullopt;
  std::vector<Run> table;
  while (table.size() < arrays.count) {
    const std::size_t had = table.size();
    table.resize(had + std::min(arrays.count - had, kRunsAtOnce));
    const MutableBytes added = std::as_writable_bytes(std::span(table).subspan(had));
    const Run place{static_cast<std::int64_t>(arrays.runs + had * sizeof(Run)), std::ssize(added)};
    if (all.read({&place, 1}, added.data()) != Memory::Result::kDone) return std::nullopt;
  }
  return table;
}

// An array in the arena is read from the arena's file, where a hole stays one. Reading it through
// its rank's mapping would give each page memory.
class Arrays final : public Memory {
 public:
  explicit Arrays(std::unique_ptr<Memory> all) : Memory(nullptr), all_(std::move(all)) {}

  const ArrayMap& map_of_arrays() const { return map_; }

  bool take_table(std::span<const Run> table, const OpenMemory& open) {
    while (!table.empty()) {
      std::optional<std::int64_t>& shift = shifts_.emplace_back();
      if (wire::is_arena_mark(table.front())) {
        shift = table.front().offset;
        table = table.subspan(1);
        if (!arena_) arena_ = open(wire::Backing::kArena);
        if (!arena_ || *shift >= wire::kFarthest || *shift <= -wire::kFarthest) return false;
      }
      if (!map_.take_item(table)) return false;
    }
    return true;
  }

  bool is_hole(std::int64_t offset, std::int64_t length) const override {
    const std::size_t item = map_.item_at(offset);
    if (!shifts_[item] || offset + length > map_.bytes_of(item).end) return false;
    Places places{.is_by_field = true};
    map_.find({offset, offset + length}, places, 0, *shifts_[item]);
    const auto [begin, end] = stretch_of(places.runs);
    return arena_->is_hole(begin, end - begin);
  }

  Result read(std::span<const Run> runs, std::byte* packed) override {
    bool is_read = true;
    for_each_block(runs, [&](Stretch rest) {
      while (is_read && !rest.empty()) {
        const std::size_t item = map_.item_at(rest.begin);
        const Stretch part = rest.within(map_.bytes_of(item));
        Places places;
        map_.find(part, places, 0, shifts_[item].value_or(0));
        is_read = shifts_[item] ? read_arena(places.runs, packed)
                                : all_->read(places.runs, packed) == Result::kDone;
        packed += part.end - part.begin;
        rest.begin = part.end;
      }
    });
    return is_read ? Result::kDone : Result::kFault;
  }

  // Short blocks are stored by the rank, which waits in its call, and takes few runs at a time.
  Moved write(std::span<const Run> runs, const std::byte* packed) override {
    Places places{.is_by_field = true};
    std::int64_t at = 0;
    for_each_block(runs, [&](const Stretch& block) {
      map_.find(block, places, std::exchange(at, at + block.end - block.begin));
    });
    thread_local Buffer fields;
    for (std::size_t first = 0; first < places.runs.size(); first += wire::kFragmentRuns) {
      const std::size_t count = std::min(wire::kFragmentRuns, places.runs.size() - first);
      fields.clear();
      for (std::size_t i = first; i < first + count; ++i) {
        const Run& run = places.runs[i];
        const auto [from, step] = places.packings[i];
        gather(fields.extend(run.bytes()), packed, Run{from, run.length, run.count, step});
      }
      const Moved moved = all_->store(std::span(places.runs).subspan(first, count), fields.data());
      if (moved.result != Result::kDone) return {moved.result};
    }
    return {};
  }

 private:
  // Short blocks share the read of their page.
  bool read_arena(std::span<const Run> runs, std::byte* packed) {
    const auto fill = [&](const Run& run, std::byte* to) {
      return arena_->read({&run, 1}, to) == Result::kDone;
    };
    std::array<std::byte, kPage> page;
    std::optional<std::int64_t> start;  // of that
    bool is_read = true;
    for_each_block(runs, [&](const Stretch& block) {
      const std::int64_t length = block.end - block.begin;
      const std::int64_t own = block.begin & -kPage;
      if (block.end > own + kPage) {
        is_read = is_read && fill({block.begin, length}, packed);
      } else {
        is_read = is_read && (std::exchange(start, own) == own || fill({own, kPage}, page.data()));
        if (is_read) copy_block(packed, &page[block.begin - own], length);
      }
      packed += length;
    });
    return is_read;
  }

  const std::unique_ptr<Memory> all_;
  std::unique_ptr<Memory> arena_;
  ArrayMap map_;
  std::vector<std::optional<std::int64_t>> shifts_;  // of its items, into the arena
};

}  // namespace

Window open_arrays(const OpenMemory& open, const wire::CheckpointArrays& arrays) {
  std::unique_ptr<Memory> all = open(wire::Backing::kProcess);
  const auto table = all ? read_table(*all, arrays) : std::nullopt;
  const auto memory = std::make_shared<Arrays>(std::move(all));
  if (!table || !memory->take_table(*table, open)) return {};
  const ArrayMap& map = memory->map_of_arrays();
  return {memory, map.bytes(), map.blocks() > map.bytes() / kPage};
}

}  // namespace tidelock::protocol::checkpoint
