#include "protocol/rma/tiles.hpp"

namespace tidelock::protocol {
namespace {

constexpr Effort kPerLookUp = 20;
constexpr Effort kPerTileFreed = 50;
constexpr std::int64_t kNearby = 1024;  // bytes, whose bits the processor fetches by itself
constexpr std::int64_t kAhead = 16;

void drop_blocks(Run& run, std::int64_t count) {
  run.offset += count * run.stride;
  run.count -= count;
}

// Cuts off the part of one block that lies in its first tile.
Run take_from_block(Run& block) {
  const Run head{block.offset, std::min(block.length, Tile::kBytes - block.offset % Tile::kBytes)};
  block.offset += head.length;
  block.length -= head.length;
  if (block.length == 0) block.count = 0;
  return head;
}

}  // namespace

bool Tiles::fold(Run& run, BatchId id, bool assumed, Batches& batches, Effort& allowance) {
  const bool saved = batches.find(id) == nullptr;
  while (run.count > 0 && allowance > 0) {
    allowance -= kPerLookUp;
    if (saved && !skip_to_a_group(run)) return true;
    const std::int64_t room = Tile::kBytes - run.offset % Tile::kBytes - run.length;
    if (run.count == 1) {
      allowance -= add(take_from_block(run), id, assumed, batches);
    } else if (room >= 0) {
      const std::int64_t count = std::min(run.count, room / run.stride + 1);
      if (run.stride > kNearby) prefetch_ahead(run, count);
      allowance -= add({run.offset, run.length, count, run.stride}, id, assumed, batches);
      drop_blocks(run, count);
    } else {
      for (Run block{run.offset, run.length}; block.count > 0;) {
        allowance -= add(take_from_block(block), id, assumed, batches);
      }
      drop_blocks(run, 1);
    }
  }
  return run.count == 0;
}

// For as many blocks as are being folded now, a little further on.
[[gnu::always_inline]] inline void Tiles::prefetch_ahead(const Run& run, std::int64_t count) const {
  for (std::int64_t i = kAhead; i < std::min(kAhead + count, run.count); ++i) {
    prefetch(run.offset + i * run.stride);
  }
}

// A saved write matters only where it may rewrite something. Returns false if that is nowhere.
bool Tiles::skip_to_a_group(Run& run) const {
  const auto group = groups_.lower_bound(run.offset / kGroupBytes);
  if (group == groups_.end()) return false;
  const std::int64_t gap = group->first * kGroupBytes - run.offset - run.length;
  if (gap < 0) return true;
  if (gap >= (run.count - 1) * run.stride) return false;
  drop_blocks(run, gap / run.stride + 1);
  return true;
}

// The run lies in one tile.
Effort Tiles::add(const Run& run, BatchId id, bool assumed, Batches& batches) {
  const std::int64_t index = run.offset / Tile::kBytes;
  Batch* batch = batches.find(id);
  const auto group = batch != nullptr ? groups_.try_emplace(index / kGroupTiles).first
                                      : groups_.find(index / kGroupTiles);
  if (group == groups_.end()) return 0;
  Tile& tile = group->second[index % kGroupTiles];
  if (batch != nullptr) {
    batch->first_tile = std::min(batch->first_tile, index);
    batch->last_tile = std::max(batch->last_tile, index);
  } else if (tile.empty()) {
    return 0;
  }
  return tile.add({run.offset % Tile::kBytes, run.length, run.count, run.stride}, id, assumed,
                  batches);
}

bool Tiles::read(wire::ReportId report, const Batches& batches, std::int64_t& next,
                 std::int64_t last, RangePacker& out, Effort& allowance) const {
  for (; next <= last; ++next) {
    if (allowance <= 0) return false;
    const auto group = groups_.lower_bound(next / kGroupTiles);
    invariant(group != groups_.end(), "a report's tiles stay until it is retired");
    next = std::max(next, group->first * kGroupTiles);
    allowance -= group->second[next % kGroupTiles].read(report, batches, next * Tile::kBytes, out);
  }
  return true;
}

void Tiles::discard(Effort& allowance) {
  for (; !groups_.empty() && allowance > 0; allowance -= kGroupTiles * kPerTileFreed) {
    groups_.erase(groups_.begin());
  }
}

}  // namespace tidelock::protocol
