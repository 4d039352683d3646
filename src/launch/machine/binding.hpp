// Which processors each rank of a machine may run on.
#pragma once

#include <sched.h>

#include "launch/plan/plan.hpp"

namespace tidelock::launch {

class Binding {
 public:
  Binding(const Plan& plan, MachineId machine);

  // `place` counts the machine's ranks from 0. Empty if the rank is not bound.
  std::optional<cpu_set_t> processors_for(Rank rank, std::size_t place) const;

 private:
  bool automatic_;
  bool stand_in_;  // so the machine shares its host with all the others
  std::size_t ranks_on_host_;
  std::vector<cpu_set_t> groups_;
};

}  // namespace tidelock::launch
