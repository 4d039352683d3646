// A rank's part of a member, protected where it lies for as long as this object lives.
#pragma once

#include <string>

#include "model/tile.hpp"
#include "mpi.hpp"
#include "report/figures.hpp"

namespace ensemble {

struct State {
  ~State() { protect(MPI_DATATYPE_NULL); }

  // These two are collective.
  int restore(MPI_Comm group);  // returns the step, which is 0 if there is no save for this group
  void offer(MPI_Comm group, int step) {
    protect(MPI_BYTE);  // again, since the step has moved some arrays
    MPIX_State_offer(group, name.c_str(), step);
  }

  void protect(MPI_Datatype type) {
    for (const auto& [label, array] : tile.arrays())
      MPIX_State_protect(label, array.data(), MPI_Count(array.size_bytes()), type);
    MPIX_State_protect("tally", &tally, sizeof tally, type);
  }

  std::string name;
  Tile& tile;
  Tally& tally;
};

}  // namespace ensemble
