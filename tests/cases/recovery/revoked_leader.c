// Rank 0 leads ranks 0 and 1 into MPI_Intercomm_create, and the other leader, rank 2, is late by
// 3 s. Rank 1 revokes their communicator, which must end rank 0's call. With "control" it revokes
// the leaders' communicator too.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char** argv) {
  const int control = strcmp(argv[argc - 1], "control") == 0;
  int rank, ok = 1;
  MPI_Comm team, peers, both;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_dup(MPI_COMM_WORLD, &peers);
  MPI_Comm_split(MPI_COMM_WORLD, rank == 2, 0, &team);
  if (rank == 2) {
    sleep(3);
    MPIX_Comm_revoke(peers);
  } else if (rank == 1) {
    usleep(500000);
    MPIX_Comm_revoke(team);
    if (control) MPIX_Comm_revoke(peers);
  } else {
    const double start = MPI_Wtime();
    const int error = MPI_Intercomm_create(team, 0, peers, 2, 0, &both);
    const double waited = MPI_Wtime() - start;
    ok = error != MPI_SUCCESS && waited < 2.5;
    printf("RESULT name=revoked_leader ok=%d waited=%.1f error=%d\n", ok, waited, error);
  }
  MPI_Finalize();
  return !ok;
}
