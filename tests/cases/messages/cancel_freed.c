// A send that waits for its receive is cancelled after the other rank has freed the communicator.
// The wait must return, and say that the send was cancelled.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

int main(int argc, char** argv) {
  const int control = argc > 1 && strcmp(argv[1], "control") == 0, bytes = 4 << 20;
  int rank, done = 0, cancelled = 0;
  MPI_Comm comm;
  MPI_Request request;
  MPI_Status status;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_dup(MPI_COMM_WORLD, &comm);
  if (rank == 0) MPI_Isend(calloc(bytes, 1), bytes, MPI_BYTE, 1, 0, comm, &request);
  MPI_Barrier(MPI_COMM_WORLD);  // the work is over, and nobody wants that message any more
  if (rank == 1 && !control) MPI_Comm_free(&comm);
  if (rank == 0) {
    for (double start = MPI_Wtime(); MPI_Wtime() < start + 0.2;) continue;
    MPI_Cancel(&request);
    for (double start = MPI_Wtime(); !done && MPI_Wtime() < start + 10;)
      MPI_Test(&request, &done, &status);
    if (done) MPI_Test_cancelled(&status, &cancelled);
    printf("RESULT name=cancel_freed ok=%d done=%d cancelled=%d\n", done && cancelled, done,
           cancelled);
    fflush(stdout);
    if (!done || !cancelled) MPI_Abort(MPI_COMM_WORLD, 1);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (comm != MPI_COMM_NULL) MPI_Comm_free(&comm);
  MPI_Finalize();
}
