// Of two machines, the sender's is frozen past --expel-after, and a receive of its long message
// fails. Once it is back, the send and a repeated receive must each end with an error, since a
// cut-off is final.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int class_of(int code) { return MPI_Error_class(code, &code), code; }

int main(int argc, char** argv) {
  const int control = argc > 1 && strcmp(argv[1], "control") == 0, bytes = 4 << 20;
  int rank, group = getpgrp();
  char* data = calloc(bytes, 1);
  MPI_Request request;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Bcast(&group, 1, MPI_INT, 1, MPI_COMM_WORLD);
  if (rank == 1) {
    MPI_Isend(data, bytes, MPI_BYTE, 0, 1, MPI_COMM_WORLD, &request);
    MPI_Send(NULL, 0, MPI_BYTE, 0, 2, MPI_COMM_WORLD);
    const int error = class_of(MPI_Wait(&request, MPI_STATUS_IGNORE));
    printf("RESULT name=healed_send ok=%d send=%d\n", error == MPIX_ERR_UNREACHABLE, error);
  } else {
    MPI_Recv(NULL, 0, MPI_BYTE, 1, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    kill(-group, SIGSTOP);
    const int cut = class_of(MPI_Probe(1, 99, MPI_COMM_WORLD, MPI_STATUS_IGNORE));
    const int first =
        control
            ? -1
            : class_of(MPI_Recv(data, bytes, MPI_BYTE, 1, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE));
    kill(-group, SIGCONT);
    sleep(2);
    const int second =
        class_of(MPI_Recv(data, bytes, MPI_BYTE, 1, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE));
    printf("RESULT name=healed_send ok=%d probe=%d first_receive=%d second_receive=%d\n",
           cut == MPIX_ERR_UNREACHABLE && (control || first == cut) && second == cut, cut, first,
           second);
  }
  MPI_Finalize();
}
