// Which processors each rank of a host may run on.
#pragma once

#include "launch/plan/plan.hpp"
#include "launch/system/processors.hpp"

namespace tidelock::launch {

class Binding {
 public:
  Binding(const Plan& plan, MachineId machine);

  // For a rank that is to run `threads` threads. Empty if it is not bound.
  Processors processors_for(Rank rank, std::size_t threads) const;

 private:
  bool automatic_;
  std::size_t units_per_rank_;
  std::vector<Rank> ranks_on_host_;  // those of other machines too, if they share it
  std::vector<Processors> units_;
};

}  // namespace tidelock::launch
