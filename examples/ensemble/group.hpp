// The ranks that compute a member together. That is a whole team, unless --group asks for less.
#pragma once

#include <vector>

#include "mpi.hpp"
#include "options.hpp"

namespace ensemble {

struct Group {
  explicit Group(const Options& options);  // collective over the world

  MPI_Comm comm = MPI_COMM_WORLD;
  int rank = 0;
  int size = 0;
  std::vector<bool> is_far;  // by rank: on another machine
};

}  // namespace ensemble
