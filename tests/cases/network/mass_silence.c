/* All machines but four are paused together. The four, which are not linked to each other, must
   still be able to lock each other when the rest have been found silent. With "control" nobody is
   paused. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static int survives(int rank) { return rank % 64 == 5; }
static void strike(const int* groups, int n, int signal) {
  for (int rank = 0; rank < n; rank++)
    if (!survives(rank)) kill(-groups[rank], signal);
}
int main(int argc, char** argv) {
  int me, n, *base, errors = 0, all = 0, control = argc > 1 && !strcmp(argv[1], "control");
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Comm_size(MPI_COMM_WORLD, &n);
  MPI_Win_allocate(sizeof(int), 1, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  int group = getpgrp(), *groups = calloc(n, sizeof(int)); /* a machine's engine and ranks */
  MPI_Allgather(&group, 1, MPI_INT, groups, 1, MPI_INT, MPI_COMM_WORLD);
  sleep(1);
  if (me == 5 && !control) strike(groups, n, SIGSTOP);
  if (survives(me)) {
    usleep(3800000);
    for (int to = 0; to < n; to++) {
      if (!survives(to)) continue;
      errors += MPI_Win_lock(MPI_LOCK_SHARED, to, 0, win) ||
                MPI_Put(&me, 1, MPI_INT, to, 0, 1, MPI_INT, win) | MPI_Win_unlock(to, win);
    }
    usleep(300000);
  }
  if (me == 5) strike(groups, n, SIGCONT);
  MPI_Reduce(&errors, &all, 1, MPI_INT, MPI_SUM, 0, MPI_COMM_WORLD);
  if (me == 0) printf("RESULT name=mass_silence ok=%d errors=%d\n", all == 0, all);
  MPI_Finalize();
  return 0;
}
