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
bool is_in_ensemble();
// Of all the machines that have not been lost.
Rank slots();
// What users know the rank by: its number in the job, or in its attempt of an ensemble.
Rank number_in_family(Rank rank);
// For a message: "world rank 3", or "rank 17 of the job" where worlds number it differently.
std::string label_of(Rank rank);

}  // namespace tidelock::mpi::port
