/* For short_list.sh: the eight ranks of the second machine are killed together. Rank 0 aborts at
   its first error, or with "control" a second later. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int me, x, pid, pids[16];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  pid = getpid();
  MPI_Gather(&pid, 1, MPI_INT, pids, 1, MPI_INT, 0, MPI_COMM_WORLD);
  if (me != 0)
    for (;;) pause();
  usleep(300000);
  for (int rank = 8; rank < 16; rank++) kill(pids[rank], SIGKILL);
  MPI_Recv(&x, 1, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (argc > 1 && !strcmp(argv[1], "control")) sleep(1);
  MPI_Abort(MPI_COMM_WORLD, 7);
}
