// A member dies before an MPI_Allreduce, and rank 0 never makes the call but sends the others a
// word every 0.38 s. Their call must still fail in 2 s (2.5 s is allowed here).
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char** argv) {
  const int control = argc > 1 && strcmp(argv[1], "control") == 0;
  int rank, size, value = 1, ok = 1;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == size - 1) usleep(20000), raise(SIGKILL);
  const double start = MPI_Wtime();
  if (rank == 0) {
    MPI_Recv(&value, 1, MPI_INT, size - 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    for (int i = 0; i < 12; ++i) {
      usleep(380000);
      for (int to = 1; to < size - 1 && !control; ++to)
        MPI_Send(&value, 1, MPI_INT, to, 0, MPI_COMM_WORLD);
    }
  } else {
    ok = MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD) != MPI_SUCCESS &&
         MPI_Wtime() - start < 2.5;
    if (rank == 1)
      printf("RESULT name=patience_stretched ok=%d seconds=%.2f\n", ok, MPI_Wtime() - start);
  }
  MPI_Finalize();
  return !ok;
}
