// Of two machines, the sender's is frozen past --expel-after while the receiver computes. The
// receive of a long message then fails, and the machine returns. The send must fail too, although
// it was accepted. The control leaves out the receive during the cut-off.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { kBytes = 4 << 20, kPending = -1 };

static int outcome_within(double seconds, MPI_Request* request) {
  for (double start = MPI_Wtime(); MPI_Wtime() < start + seconds; usleep(1000)) {
    int done = 0;
    const int error = MPI_Test(request, &done, MPI_STATUS_IGNORE);
    if (done || error != MPI_SUCCESS) return error;
  }
  return kPending;
}

int main(int argc, char** argv) {
  const int control = strcmp(argv[argc - 1], "control") == 0;
  int rank, group = getpgrp(), sent = kPending;
  char* data = calloc(kBytes, 1);
  MPI_Request request;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Bcast(&group, 1, MPI_INT, 1, MPI_COMM_WORLD);
  if (rank == 1) {
    MPI_Isend(data, kBytes, MPI_BYTE, 0, 1, MPI_COMM_WORLD, &request);
    MPI_Send(NULL, 0, MPI_BYTE, 0, 2, MPI_COMM_WORLD);
    sent = outcome_within(30, &request);
    printf("RESULT name=healed_drop ok=%d send=%d\n", sent == MPIX_ERR_UNREACHABLE, sent);
  } else {
    MPI_Recv(NULL, 0, MPI_BYTE, 1, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    kill(-group, SIGSTOP);
    sleep(10);
    const int first =
        control ? kPending
                : MPI_Recv(data, kBytes, MPI_BYTE, 1, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    kill(-group, SIGCONT);
    sleep(5);
    int flag;
    MPI_Iprobe(1, 99, MPI_COMM_WORLD, &flag, MPI_STATUS_IGNORE);  // takes in the news
    const int second = MPI_Recv(data, kBytes, MPI_BYTE, 1, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    const int ok = second == MPIX_ERR_UNREACHABLE && (control || first == second);
    printf("RESULT name=healed_drop ok=%d first_receive=%d second_receive=%d\n", ok, first, second);
    fflush(stdout);
    if (!ok) MPI_Abort(MPI_COMM_WORLD, 1);
  }
  MPI_Finalize();
}
