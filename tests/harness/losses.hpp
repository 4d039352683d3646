// For a program whose survivors go on by State, Queue or mirrored windows alone.
#pragma once

#include <mpi-ext.h>
#include <mpi.h>

namespace test {

// The job may then succeed although it loses ranks.
inline void accept_losses() {
  MPI_Group failed = MPI_GROUP_NULL;
  MPIX_Comm_get_failed(MPI_COMM_WORLD, &failed);
  MPI_Group_free(&failed);
}

}  // namespace test
