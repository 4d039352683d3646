// Finds ranks that have become another program by exec. Their processes live on, and so would
// their locks.
#pragma once

#include <deque>
#include <vector>

#include "engine/local/rank_port.hpp"

namespace tidelock::engine {

class ExecWatch {
 public:
  // Looks at one rank with windows, each in turn. Returns it if it has lost its mark.
  RankPort* tick(std::deque<RankPort>& ranks);

 private:
  std::size_t ticks_ = 0;
  std::vector<std::uint64_t> stacks_;  // where each had its stack when it last had its mark
};

}  // namespace tidelock::engine
