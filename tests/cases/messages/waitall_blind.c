// A rank dies before an MPI_Iallreduce, and rank 0, which notices, goes straight to
// MPIX_Comm_shrink. The others wait for a halo from rank 0 and for the reduction in one
// MPI_Waitall, which must fail in about 2 s with no revocation.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static void too_long(int signal_number) {
  static const char line[] =
      "RESULT name=waitall_blind ok=0 MPI_Waitall has not returned in 15 s\n";
  write(1, line, sizeof line - 1);
  _exit(1);
}

int main(int argc, char** argv) {
  const int reduction =
      argc > 1 && strcmp(argv[1], "control") == 0 ? 0 : 1;  // its place among the requests
  int rank, size, halo, sum = 1, error;
  MPI_Request requests[2];
  MPI_Comm survivors;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == size - 1) usleep(100000), raise(SIGKILL);
  signal(SIGALRM, too_long);
  const double start = MPI_Wtime();
  if (rank == 0) {
    error = MPI_Recv(&halo, 1, MPI_INT, size - 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  } else {
    alarm(15);
    MPI_Irecv(&halo, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, &requests[1 - reduction]);
    MPI_Iallreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD, &requests[reduction]);
    error = MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
    alarm(0);
    if (rank == 1)
      printf("RESULT name=waitall_blind ok=%d seconds=%.1f\n", error != MPI_SUCCESS,
             MPI_Wtime() - start);
    MPI_Cancel(&requests[1 - reduction]);
    MPI_Wait(&requests[1 - reduction], MPI_STATUS_IGNORE);
  }
  MPIX_Comm_shrink(MPI_COMM_WORLD, &survivors);
  MPI_Finalize();
}
