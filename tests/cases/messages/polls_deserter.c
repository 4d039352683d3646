// Rank 1 has an error and finalizes. Rank 0's loop of MPI_Test for its message must end.
// With "control" it calls MPI_Wait. With "barrier" it tests an MPI_Ibarrier, which it cannot
// cancel.
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank, done = 0;
  MPI_Request request;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 1) {
    MPI_Send(NULL, 0, MPI_INT, 2, 0, MPI_COMM_WORLD);
    return MPI_Finalize();
  }
  if (!strcmp(argv[argc - 1], "barrier"))
    MPI_Ibarrier(MPI_COMM_WORLD, &request);
  else
    MPI_Irecv(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, &request);
  if (!strcmp(argv[argc - 1], "control")) MPI_Wait(&request, MPI_STATUS_IGNORE);
  for (const double end = MPI_Wtime() + 5; !done && MPI_Wtime() < end; usleep(10000))
    MPI_Test(&request, &done, MPI_STATUS_IGNORE);
  printf("RESULT name=polls_deserter ok=%d\n", done);
  return MPI_Finalize();
}
