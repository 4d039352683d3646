/* A rank hands its result to MPI_Bsend, calls MPI_Finalize, and is killed there. The receive of
 * that result must end, with the data or with an error. With "control" the rank is killed just
 * before MPI_Finalize. */
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { kBytes = 4 << 20 };
static char result[kBytes], room[kBytes + MPI_BSEND_OVERHEAD];

static void give_up(int unused) {
  static const char line[] =
      "RESULT name=killed_in_finalize ok=0 the receive still waits 10 s after the death\n";
  write(1, line, sizeof line - 1);
  _exit(1);
}

int main(int argc, char** argv) {
  int rank, pid = getpid(), control = argc > 1 && !strcmp(argv[1], "control");
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Bcast(&pid, 1, MPI_INT, 1, MPI_COMM_WORLD);
  if (rank == 1) {
    MPI_Buffer_attach(room, sizeof room);
    MPI_Bsend(result, kBytes, MPI_BYTE, 0, 0, MPI_COMM_WORLD);
    if (control) pause();
  }
  if (rank == 0) {
    sleep(1);
    kill(pid, SIGKILL);
    sleep(1);
    signal(SIGALRM, give_up), alarm(9);
    int error = MPI_Recv(result, kBytes, MPI_BYTE, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    alarm(0);
    printf("RESULT name=killed_in_finalize ok=1 error=%d\n", error);
  }
  MPI_Finalize();
}
