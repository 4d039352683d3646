// Checks what goes with a machine that is given up while it lives, against the faults that happened
// and the lists that all machines really have. Only a silence of --expel-after may cost anything.
#pragma once

#include <span>

#include "simulator/plan.hpp"

namespace tidelock::simulator {

class Node;
class Simulation;

class LastCopyChecker {
 public:
  explicit LastCopyChecker(Simulation& simulation) : simulation_(simulation) {}

  // The observer is the first to hear of it.
  void expelled(const Node& observer, MachineId subject);
  // Its lists then count for nothing.
  void set_aside(const Node& observer, MachineId subject);

 private:
  bool may_have_had_whole_time(MachineId subject) const;
  bool keeps_its_copies(const Node& observer, MachineId machine) const;
  void check_is_not_back(MachineId subject) const;
  void check_holders(const Node& observer, MachineId subject, std::span<const MachineId> holders,
                     const char* what) const;

  Simulation& simulation_;
  std::uint32_t seat_changes_ = 0;  // that have been checked
};

}  // namespace tidelock::simulator
