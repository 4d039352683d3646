// Which ranks of a group share a machine.
#include "mpi/collective/shape/team.hpp"

#include <algorithm>

namespace tidelock::mpi::collective {

int MachineGroups::machine_group_of(int rank) const {
  return static_cast<int>(std::ranges::upper_bound(starts_, rank) - starts_.begin()) - 1;
}

void MachineGroups::measure() {
  mine_ = machine_group_of(my_rank_);
  smallest_ = ranks();
  for (int machine_group = 0; machine_group < count(); ++machine_group) {
    smallest_ = std::min(smallest_, first(machine_group + 1) - first(machine_group));
  }
}

}  // namespace tidelock::mpi::collective
