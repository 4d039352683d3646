// Which processors each rank of a host may run on.
#pragma once

#include "launch/plan/plan.hpp"
#include "launch/system/processors.hpp"

namespace tidelock::launch {

class Binding {
 public:
  Binding(const Plan& plan, MachineId machine);

  // For a rank that is to run `threads` threads. Empty if it is not bound.
  Processors processors_for(SlotId slot, std::size_t threads) const;
  // Where that rank may run, if it shares more processors with others. Its worker stays behind.
  Processors pool_for(SlotId slot) const;

 private:
  // One of the machine's slots among those of its host, which other machines may share.
  struct Share {
    std::size_t place = 0;
    std::size_t among = 0;
  };

  bool automatic_;
  std::size_t units_per_rank_;
  std::vector<Share> shares_;  // by slot
  std::vector<Processors> units_;
  std::vector<Processors> threads_;  // of those, side by side
  std::vector<Processors> pools_;    // the NUMA nodes, if ranks may share them
};

}  // namespace tidelock::launch
