// What the `root` argument of a collective means for this rank.
#pragma once

#include "mpi/comm/comm.hpp"

namespace tidelock::mpi::collective {

struct Root {
  Root(const Comm& comm, int root)
      : rank(root), here(root == (comm.inter() ? MPI_ROOT : comm.rank())), member(root >= 0) {
    if (comm.inter() && (root == MPI_ROOT || root == MPI_PROC_NULL)) return;
    check_rank(root, comm.peers().size(), MPI_ERR_ROOT, "root");
  }

  bool involved() const { return here || member; }

  int rank;
  bool here;    // this rank is the root
  bool member;  // this rank is in the group that the root serves, as is an intracommunicator's root
};

}  // namespace tidelock::mpi::collective
