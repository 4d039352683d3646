// A program that finalizes from an exit handler, as mpi4py and C++ guards do, forks a helper that
// makes no MPI call and leaves by exit(). The parent's messages must still all arrive, once. In the
// control the helper leaves by _exit().
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static void finalize(void) { MPI_Finalize(); }
static void hung(int signal) {
  static const char text[] = "RESULT name=fork_finalize ok=0 hung=1\n";
  write(1, text, sizeof text - 1);
  _exit(1);
}

int main(int argc, char** argv) {
  const int control = argc > 1 && strcmp(argv[argc - 1], "control") == 0;
  int rank, wrong = 0;
  MPI_Init(&argc, &argv);
  atexit(finalize);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0 && fork() == 0) control ? _exit(0) : exit(0);
  signal(SIGALRM, hung);
  alarm(10);
  usleep(300000);
  for (int step = 0; step < 20000; ++step) {
    int mine = step, theirs = -1;
    MPI_Sendrecv(&mine, 1, MPI_INT, 1 - rank, 0, &theirs, 1, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD,
                 MPI_STATUS_IGNORE);
    if (theirs != step && !wrong++) printf("rank %d got %d in step %d\n", rank, theirs, step);
  }
  printf("RESULT name=fork_finalize ok=%d wrong=%d\n", !wrong, wrong);
  return wrong != 0;
}
