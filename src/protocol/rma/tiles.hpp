// The tiles of one window. They exist only near bytes that an unsaved batch has written.
#pragma once

#include <array>
#include <map>

#include "protocol/rma/tile.hpp"

namespace tidelock::protocol {

class Tiles {
 public:
  // Each of these does about as much as `allowance` says, and takes that from it.

  // Moves the run's blocks into tiles, from its first. Returns whether none is left. They ascend
  // and do not touch.
  bool fold(Run& run, BatchId id, bool assumed, Batches& batches, Effort& allowance);
  // Reads the report's ranges in the tiles from `next` through `last`. Returns whether it got
  // there.
  bool read(wire::ReportId report, const Batches& batches, std::int64_t& next, std::int64_t last,
            RangePacker& out, Effort& allowance) const;
  // Frees tiles, of which none may have an unsaved batch.
  void discard(Effort& allowance);

  // For a write that will soon be folded. Scattered ones would each wait for memory in turn.
  // GCC drops a call that does nothing else.
  [[gnu::always_inline]] void prefetch(std::int64_t offset) const {
    const auto group = groups_.find(offset / kGroupBytes);
    if (group == groups_.end()) return;
    group->second[offset / Tile::kBytes % kGroupTiles].prefetch(offset % Tile::kBytes);
  }

  bool empty() const { return groups_.empty(); }
  void archive(Archive& io);

 private:
  static constexpr std::int64_t kGroupTiles = 64;
  static constexpr std::int64_t kGroupBytes = kGroupTiles * Tile::kBytes;

  void prefetch_ahead(const Run& run, std::int64_t count) const;
  bool skip_to_a_group(Run& run) const;
  Effort add(const Run& run, BatchId id, bool assumed, Batches& batches);

  std::map<std::int64_t, std::array<Tile, kGroupTiles>> groups_;
};

}  // namespace tidelock::protocol
