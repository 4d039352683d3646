// Rank 0 makes one call on a communicator in each step of 10 ms. Rank 2 dies, and rank 1 revokes
// the communicator and shrinks it, as the manual says. Rank 0's calls must then fail, so that it
// joins.
//   sendrecv: MPI_Sendrecv to rank 2 from MPI_PROC_NULL, as at the edge of a grid
//   ibcast: MPI_Ibcast from rank 0, and MPI_Wait     ireduce: MPI_Ireduce to rank 2, and MPI_Wait
//   backlog: MPI_Recv of tasks that were sent in advance     control: MPI_Send to rank 2
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char** argv) {
  const char* mode = argv[argc - 1];
  const double limit = getenv("DEAF_LIMIT") ? atof(getenv("DEAF_LIMIT")) : 10;
  int rank, value = 1, other, error = MPI_SUCCESS, successes = 0;
  MPI_Comm comm = MPI_COMM_WORLD, smaller;
  MPI_Request request;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
  MPI_Comm_rank(comm, &rank);
  for (int task = 0; rank == 1 && !strcmp(mode, "backlog") && task < 5000; ++task)
    MPI_Send(&task, 1, MPI_INT, 0, 0, comm);
  if (rank == 1) MPI_Send(NULL, 0, MPI_INT, 0, 1, comm);
  if (rank == 0) MPI_Recv(NULL, 0, MPI_INT, 1, 1, comm, MPI_STATUS_IGNORE);
  MPI_Barrier(comm);
  const double start = MPI_Wtime();
  if (rank == 2) usleep(200000), raise(SIGKILL);
  if (rank == 1 && MPI_Recv(&other, 1, MPI_INT, 2, 9, comm, MPI_STATUS_IGNORE))
    MPIX_Comm_revoke(comm);
  for (; rank == 0 && !error && MPI_Wtime() - start < limit; successes += !error) {
    usleep(10000);
    if (!strcmp(mode, "sendrecv")) {
      error = MPI_Sendrecv(&value, 1, MPI_INT, 2, 0, &other, 1, MPI_INT, MPI_PROC_NULL, 0, comm,
                           MPI_STATUS_IGNORE);
    } else if (!strcmp(mode, "ibcast")) {
      MPI_Ibcast(&value, 1, MPI_INT, 0, comm, &request);
      error = MPI_Wait(&request, MPI_STATUS_IGNORE);
    } else if (!strcmp(mode, "ireduce")) {
      MPI_Ireduce(&value, NULL, 1, MPI_INT, MPI_SUM, 2, comm, &request);
      error = MPI_Wait(&request, MPI_STATUS_IGNORE);
    } else if (!strcmp(mode, "backlog")) {
      error = MPI_Recv(&other, 1, MPI_INT, 1, 0, comm, MPI_STATUS_IGNORE);
    } else {
      error = MPI_Send(&value, 1, MPI_INT, 2, 0, comm);
    }
  }
  if (rank == 0) {
    const double took = MPI_Wtime() - start;
    printf("RESULT name=deaf_to_revoke ok=%d mode=%s successes=%d seconds=%.1f failed=%d\n",
           error && took < 5, mode, successes, took, error != MPI_SUCCESS);
  }
  MPIX_Comm_shrink(comm, &smaller);
  MPI_Finalize();
}
