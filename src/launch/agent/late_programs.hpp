// Hears of programs that call MPI_Init after their rank has ended, as when its script does not wait
// for them. Such a job would pass for one that never uses MPI. The engine may have gone by then.
#pragma once

#include "engine/poller.hpp"
#include "launch/machine/rank_spec.hpp"

namespace tidelock::launch {

class LatePrograms {
 public:
  // Tells each of `ranks` where to call.
  LatePrograms(std::vector<RankSpec>& ranks, engine::Poller& poller);

  bool any();

 private:
  Fd listener_;
  bool any_ = false;
};

}  // namespace tidelock::launch
