// The peer of a partitioned exchange dies while only some partitions are ready. The survivor
// revokes the communicator and waits for its requests, as the manual says. The wait must return.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>

int main(int argc, char** argv) {
  const int control = argc > 1 && strcmp(argv[1], "control") == 0;
  int rank, data[2] = {0}, done = 0, error = MPI_SUCCESS;
  MPI_Request send;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) raise(SIGKILL);
  MPI_Psend_init(data, 2, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_INFO_NULL, &send);
  MPI_Start(&send);
  MPI_Pready(0, send);
  const int input = MPI_Recv(&data[1], 1, MPI_INT, 1, 0, MPI_COMM_WORLD,
                             MPI_STATUS_IGNORE);  // for the second one
  if (input == MPI_SUCCESS || control) MPI_Pready(1, send);
  if (input != MPI_SUCCESS) MPIX_Comm_revoke(MPI_COMM_WORLD);
  for (double start = MPI_Wtime(); !done && !error && MPI_Wtime() < start + 10;)
    error = MPI_Test(&send, &done, MPI_STATUS_IGNORE);
  printf("RESULT name=partition_revoked ok=%d\n", error != MPI_SUCCESS);
  MPI_Finalize();
  return error == MPI_SUCCESS;
}
