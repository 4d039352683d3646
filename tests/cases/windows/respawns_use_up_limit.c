// Under `ulimit -f`, one slot's rank dies and is respawned 150 times. Each respawn must succeed.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>

enum { kRespawns = 150 };

int main(int argc, char** argv) {
  int rank, done = 0;
  MPI_Comm comm, next;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPIX_Comm_get_respawned(&comm);
  if (comm == MPI_COMM_NULL) MPI_Comm_dup(MPI_COMM_WORLD, &comm);
  MPI_Comm_rank(comm, &rank);
  for (; done < kRespawns; ++done) {
    MPI_Barrier(comm);
    if (rank == 1) raise(SIGKILL);
    MPI_Recv(NULL, 0, MPI_INT, 1, 0, comm, MPI_STATUS_IGNORE);
    if (MPIX_Comm_respawn(comm, &next) != MPI_SUCCESS) break;
    MPI_Comm_free(&comm), comm = next;
  }
  MPI_Barrier(comm), MPI_Recv(NULL, 0, MPI_INT, 1, 0, comm, MPI_STATUS_IGNORE);
  printf("RESULT name=respawns_use_up_limit ok=%d respawns=%d\n", done == kRespawns, done);
  return MPI_Finalize();
}
