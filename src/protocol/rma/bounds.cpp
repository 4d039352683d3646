#include "protocol/rma/bounds.hpp"

namespace tidelock::protocol {

bool Bounds::attach(std::int64_t start, std::int64_t size) {
  std::int64_t end = 0;
  if (start < 0 || __builtin_add_overflow(start, size, &end)) return false;
  const auto next = regions_.lower_bound(start);
  if (next != regions_.end() && next->first < end) return false;
  if (next != regions_.begin() && std::prev(next)->second > start) return false;
  return regions_.emplace(start, end).second || size == 0;
}

Stretch Bounds::region_from(std::int64_t offset) const {
  auto region = regions_.upper_bound(offset);
  if (region != regions_.begin() && std::prev(region)->second > offset) --region;
  return region == regions_.end() ? Stretch() : Stretch{region->first, region->second};
}

bool Bounds::in_regions(std::int64_t start, std::int64_t end) const {
  auto region = regions_.upper_bound(start);
  if (region == regions_.begin()) return false;
  // An access may run on from one region into the next, if they touch.
  for (--region; region != regions_.end() && region->first <= start; ++region) {
    if (end <= region->second) return true;
    start = std::max(start, region->second);
  }
  return false;
}

bool Bounds::blocks_in_regions(const Run& run) const {
  for (std::int64_t i = 0; i < run.count; ++i) {
    const std::int64_t start = run.offset + i * run.stride;
    if (!in_regions(start, start + run.length)) return false;
  }
  return true;
}

}  // namespace tidelock::protocol
