// Steers the kernel to the right rank when memory runs out.
//
// It kills the process with the most resident pages, plus a thousandth of all memory for each point
// of oom_score_adj. Ranks start with 1000 points, so any of them goes before the engine. But their
// pages include those of other ranks that they have touched, which killing them would not free.
#pragma once

#include <deque>
#include <vector>

#include "engine/local/rank_port.hpp"

namespace tidelock::engine {

class OomScores {
 public:
  // Takes from one rank, each in turn, the points that such pages are worth.
  void tick(const std::deque<RankPort>& ranks);

 private:
  std::size_t ticks_ = 0;
  std::vector<std::uint64_t> taken_;
};

}  // namespace tidelock::engine
