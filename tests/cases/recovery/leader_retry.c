// Rank 0 leaves MPI_Intercomm_create because its group's communicator is revoked, before the other
// leader, rank 1, has come. That one must fail too, and a second try with the same tag must work.
// With "skip", rank 1 leaves out the first try, and the second must work all the same.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank, theirs = -1;
  MPI_Comm team, both;
  alarm(10);
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_split(MPI_COMM_WORLD, rank, 0, &team);
  if (rank == 0) MPIX_Comm_revoke(team);
  if (rank == 1) MPI_Barrier(MPI_COMM_WORLD);
  const int skips = argc > 1 && !strcmp(argv[1], "skip") && rank == 1;
  const int first =
      skips ? MPIX_ERR_REVOKED : MPI_Intercomm_create(team, 0, MPI_COMM_WORLD, 1 - rank, 0, &both);
  if (rank == 0) MPI_Barrier(MPI_COMM_WORLD);
  const int second = MPI_Intercomm_create(MPI_COMM_SELF, 0, MPI_COMM_WORLD, 1 - rank, 0, &both);
  MPI_Allreduce(&rank, &theirs, 1, MPI_INT, MPI_SUM, both);
  const int ok = first == MPIX_ERR_REVOKED && second == MPI_SUCCESS && theirs == 1 - rank;
  printf("RESULT name=leader_retry ok=%d first=%d second=%d\n", ok, first, second);
  MPI_Finalize();
  return !ok;
}
