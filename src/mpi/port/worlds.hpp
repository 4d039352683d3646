// The job's worlds and slots, as far as this rank's machine knows them.
#pragma once

#include <string>

#include "base/ids.hpp"

namespace tidelock::mpi::port {

struct RankRange {
  Rank first = 0;
  Rank end = 0;
};

WorldId world_of(Rank rank);
// Of all the machines that have not been lost.
Rank slots();
// For a message: "world rank 3", or "rank 17 of the job" where worlds number it differently.
std::string label_of(Rank rank);

}  // namespace tidelock::mpi::port
