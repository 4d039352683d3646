// Which copies make up the checkpoint of one name. Replacing it is what saves a checkpoint.
#pragma once

#include "protocol/checkpoint/post.hpp"

namespace tidelock::protocol::checkpoint {

struct Copy {
  Serial serial = 0;  // 0 for none
  StoreId store;

  bool survives(const Post& post) const { return serial != 0 && !post.failed(store); }
};

struct Segment {
  std::int64_t size = 0;
  std::array<Copy, 2> copies;  // on two machines

  Copy* copy_at(StoreId store) {
    const auto found = std::ranges::find_if(
        copies, [&](const Copy& copy) { return copy.serial != 0 && copy.store == store; });
    return found == copies.end() ? nullptr : &*found;
  }
  const Copy& other_than(StoreId holder) const {
    return copies[copies[0].serial != 0 && copies[0].store == holder ? 1 : 0];
  }
  int surviving(const Post& post) const {
    return int{copies[0].survives(post)} + int{copies[1].survives(post)};
  }
};

struct CopyList {
  std::vector<Segment> segments;  // none if the name has no checkpoint
  std::int64_t step = 0;
  Time saved_at{};
  bool lost = false;   // it had one
  SaveId save;         // also of one that is lost, if that is known
  Serial edition = 0;  // the round that saved or loaded these bytes

  bool blank() const { return segments.empty() && !lost; }
  Listing listing(Turnover now, const Copy& other = {}) const {
    return {edition, save, step, segments.size(), other.serial, other.store, now};
  }
  std::uint64_t bytes() const {
    std::uint64_t all = 0;
    for (const Segment& segment : segments) all += segment.size;
    return all;
  }
  // Of the segment that has fewest.
  int surviving(const Post& post) const {
    int fewest = lost ? 0 : 2;
    for (const Segment& segment : segments) fewest = std::min(fewest, segment.surviving(post));
    return fewest;
  }
};

}  // namespace tidelock::protocol::checkpoint
