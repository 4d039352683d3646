// Which ranks of a group share a machine.
#include "mpi/collective/shape/team.hpp"

#include <algorithm>

namespace tidelock::mpi::collective {

int Islands::island_of(int rank) const {
  return static_cast<int>(std::ranges::upper_bound(starts_, rank) - starts_.begin()) - 1;
}

void Islands::measure() {
  mine_ = island_of(my_rank_);
  smallest_ = ranks();
  for (int island = 0; island < count(); ++island) {
    smallest_ = std::min(smallest_, first(island + 1) - first(island));
  }
}

}  // namespace tidelock::mpi::collective
