// How much of long transfers a link may have under way while short epochs share its path. Whatever
// the path does not hold stands in a queue, ahead of them. See journal/bulk-beside-epochs.md.
#pragma once

#include <algorithm>
#include <utility>

#include "base/ids.hpp"

namespace tidelock::protocol {

class BulkWindow {
 public:
  std::size_t bytes() const { return bytes_; }
  // For the link's latest, which is zero until it has had one.
  void note_round_trip(Time round_trip) {
    latest_ = round_trip;
    if (round_trip > 0s) quickest_ = std::min(quickest_, round_trip);
  }
  // While ranks wait for the window: the link has had that much acknowledged so far.
  void follow(std::uint64_t acknowledged) {
    const std::size_t more =
        std::min<std::uint64_t>(acknowledged - std::exchange(acknowledged_, acknowledged), bytes_);
    const bool has_queue = latest_ - quickest_ - kQueue > quickest_;
    bytes_ = std::clamp(has_queue ? bytes_ - more / 4 : bytes_ + more / 8, kLeast, kMost);
  }

 private:
  static constexpr std::size_t kLeast = 128 << 10;
  static constexpr std::size_t kMost = 8 << 20;
  static constexpr Time kQueue = 200us;  // that it allows, beyond twice the quickest round trip

  std::size_t bytes_ = kLeast;
  std::uint64_t acknowledged_ = 0;
  Time latest_{};
  Time quickest_ = 1s;
};

}  // namespace tidelock::protocol
