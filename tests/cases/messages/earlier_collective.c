// Rank 2 does its part of an MPI_Igather and dies. Rank 1 is 0.6 s late. The gather must succeed at
// the root, although a later MPI_Barrier has failed meanwhile. "control": no barrier. Run with
// -n 3.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank, all[3], flag = 1;
  MPI_Comm comm = MPI_COMM_WORLD;
  MPI_Request request;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
  MPI_Comm_rank(comm, &rank);
  MPI_Barrier(comm);
  const double start = MPI_Wtime();
  if (rank == 1) usleep(600000);
  MPI_Igather(&rank, 1, MPI_INT, all, 1, MPI_INT, 0, comm, &request);
  if (rank == 2) MPI_Wait(&request, MPI_STATUS_IGNORE), usleep(100000), raise(SIGKILL);
  if (strcmp(argv[argc - 1], "control")) MPI_Barrier(comm);
  const int error = MPI_Wait(&request, MPI_STATUS_IGNORE);
  if (rank == 0)
    printf("RESULT name=earlier_collective ok=%d seconds=%.1f\n", !error, MPI_Wtime() - start);
  MPIX_Comm_agree(comm, &flag);
  MPI_Finalize();
}
