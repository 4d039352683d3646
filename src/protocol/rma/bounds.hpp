// Which offsets belong to a window.
#pragma once

#include <algorithm>
#include <map>

#include "data/strided.hpp"

namespace tidelock::protocol {

class Bounds {
 public:
  // A window that is not dynamic has `size` bytes from offset 0, and no regions.
  explicit Bounds(std::int64_t size) : size_(size) {}

  std::int64_t size() const { return size_; }

  // Each returns false, and changes nothing, if regions would overlap or there is no such region.
  bool attach(std::int64_t start, std::int64_t size);
  bool detach(std::int64_t start) { return regions_.erase(start) != 0; }

  // The run's fields must be small enough not to overflow.
  bool contain(const Run& run) const {
    const std::int64_t reach = (run.count - 1) * run.stride;
    const std::int64_t start = run.offset + std::min<std::int64_t>(reach, 0);
    const std::int64_t end = run.offset + std::max<std::int64_t>(reach, 0) + run.length;
    return (start >= 0 && end <= size_) || in_regions(start, end) || blocks_in_regions(run);
  }
  bool contain(std::span<const Run> runs) const {
    const Stretch all = stretch_of(runs);
    return (runs.size() > 1 && contain(Run{all.begin, all.end - all.begin})) ||
           std::ranges::all_of(runs, [this](const Run& run) { return contain(run); });
  }

  // The first region that ends after `offset`, or an empty one beyond all offsets.
  Stretch region_from(std::int64_t offset) const;

 private:
  bool in_regions(std::int64_t start, std::int64_t end) const;
  bool blocks_in_regions(const Run& run) const;

  std::int64_t size_;
  std::map<std::int64_t, std::int64_t> regions_;  // start to end
};

}  // namespace tidelock::protocol
