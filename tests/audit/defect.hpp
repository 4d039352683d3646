// Tells a saboteur when to plant the defect that $SABOTAGE names.
#pragma once

#include <mpi.h>
#include <unistd.h>

#include <cstdlib>
#include <string_view>

namespace audit {

inline bool wanted(std::string_view defect) { return defect == getenv("SABOTAGE"); }

inline int my_rank() {
  int rank = 0;
  PMPI_Comm_rank(MPI_COMM_WORLD, &rank);
  return rank;
}

// Ends the wait of a job that goes on, by `while=`, until its defect has taken effect.
inline void planted() {
  if (const char* file = getenv("UNPLANTED")) unlink(file);
}

// True just once, on one rank, so that a single slip in a whole run must be found.
inline bool once(std::string_view defect) {
  static int calls = 0;
  if (!wanted(defect) || my_rank() != 1 || ++calls != 20) return false;
  planted();
  return true;
}

}  // namespace audit
