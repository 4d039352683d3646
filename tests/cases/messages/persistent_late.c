// The root of a persistent broadcast dies after its first run. One rank goes on to a second run and
// fails; a slower one then starts the first, whose data it has. That run must succeed, as it does
// with MPI_Ibcast.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char** argv) {
  const int control = argc > 1 && strcmp(argv[1], "control") == 0;
  int rank, value = 0, error = MPI_SUCCESS;
  MPI_Request request;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (!control) MPI_Bcast_init(&value, 1, MPI_INT, 0, MPI_COMM_WORLD, MPI_INFO_NULL, &request);
  if (rank == 2) usleep(500000);
  for (int run = 0; run < (rank == 2 ? 1 : 2); ++run) {
    if (rank == 0 && run == 1) raise(SIGKILL);
    if (rank == 0) value = 42;
    control ? MPI_Ibcast(&value, 1, MPI_INT, 0, MPI_COMM_WORLD, &request) : MPI_Start(&request);
    error = MPI_Wait(&request, MPI_STATUS_IGNORE);
  }
  const int ok = rank != 2 || (error == MPI_SUCCESS && value == 42);
  if (rank == 2) printf("RESULT name=persistent_late ok=%d\n", ok);
  MPI_Finalize();
  return !ok;
}
