// Ranks that were answered together tend to ask again together. A packet costs far more than its
// bytes, so the engine waits a moment for the last of them, and sends all their requests in one.
#pragma once

#include <algorithm>
#include <vector>

#include "base/clock.hpp"
#include "base/ids.hpp"
#include "protocol/timing.hpp"

namespace tidelock::engine {

class Merging {
 public:
  void answered(Rank rank, Time now) {
    if (awaited_.empty()) until_ = now + timing::kMergeWait;
    if (std::ranges::find(awaited_, rank) == awaited_.end()) awaited_.push_back(rank);
  }
  void called(Rank rank) { std::erase(awaited_, rank); }

  bool waits(Time now) {
    if (now >= until_) awaited_.clear();
    return !awaited_.empty();
  }

 private:
  std::vector<Rank> awaited_;
  Time until_{};
};

}  // namespace tidelock::engine
