// Of two machines, the sender's is frozen past --expel-after, and a receive of its long message
// fails. Once it is back, the send and a repeated receive must each end, with the data or with an
// error.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int class_of(int code) { return MPI_Error_class(code, &code), code; }

static int ends_within(double seconds, MPI_Request* request) {
  int done = 0;
  for (double start = MPI_Wtime(); !done && MPI_Wtime() < start + seconds; usleep(1000)) {
    if (MPI_Test(request, &done, MPI_STATUS_IGNORE) != MPI_SUCCESS) done = 1;
  }
  return done;
}

int main(int argc, char** argv) {
  const int control = argc > 1 && strcmp(argv[1], "control") == 0, bytes = 4 << 20;
  int rank, group = getpgrp(), sent = 0;
  char* data = calloc(bytes, 1);
  MPI_Request request;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Bcast(&group, 1, MPI_INT, 1, MPI_COMM_WORLD);
  if (rank == 1) {
    MPI_Isend(data, bytes, MPI_BYTE, 0, 1, MPI_COMM_WORLD, &request);
    MPI_Send(NULL, 0, MPI_BYTE, 0, 2, MPI_COMM_WORLD);
    while (MPI_Recv(NULL, 0, MPI_BYTE, 0, 3, MPI_COMM_WORLD, MPI_STATUS_IGNORE)) usleep(10000);
    sent = ends_within(15, &request);
    MPI_Send(&sent, 1, MPI_INT, 0, 4, MPI_COMM_WORLD);
  } else {
    MPI_Recv(NULL, 0, MPI_BYTE, 1, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    kill(-group, SIGSTOP);
    const int cut = class_of(MPI_Probe(1, 99, MPI_COMM_WORLD, MPI_STATUS_IGNORE));
    const int first =
        control
            ? -1
            : class_of(MPI_Recv(data, bytes, MPI_BYTE, 1, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE));
    kill(-group, SIGCONT);
    while (MPI_Send(NULL, 0, MPI_BYTE, 1, 3, MPI_COMM_WORLD))
      usleep(10000);  // until contact is back
    MPI_Irecv(data, bytes, MPI_BYTE, 1, 1, MPI_COMM_WORLD, &request);
    const int received = ends_within(10, &request);
    MPI_Recv(&sent, 1, MPI_INT, 1, 4, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    printf(
        "RESULT name=healed_send ok=%d cut_off=%d first_receive_unreachable=%d send_ended=%d "
        "second_receive_ended=%d\n",
        sent, cut == MPIX_ERR_UNREACHABLE, first == MPIX_ERR_UNREACHABLE, sent, received);
    fflush(stdout);
    if (!sent) MPI_Abort(MPI_COMM_WORLD, 1);
    if (!received) MPI_Cancel(&request), MPI_Wait(&request, MPI_STATUS_IGNORE);
  }
  MPI_Finalize();
}
