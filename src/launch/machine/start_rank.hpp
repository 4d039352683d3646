// Turns a rank's specification into a running process.
#pragma once

#include "launch/machine/rank_spec.hpp"

namespace tidelock::launch {

// Forks a child that becomes the rank, and dies with this process. If the program cannot be run
// after all, the child writes a StartFailure to `failures`.
struct StartFailure {
  Rank rank;
  int error;
};
pid_t start_rank(const RankSpec& spec, const Strings& settings, const std::vector<int>& inherited,
                 int failures);

}  // namespace tidelock::launch
