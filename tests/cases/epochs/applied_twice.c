// Two ranks pass a token: one writes a number into the other's flag, once; the owner polls, takes
// it and clears the flag with a store. A timer interrupts them, as a profiler or the scheduler
// would. No number may arrive twice. With "control" the owner clears by MPI_Accumulate.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/time.h>
#include <time.h>
static volatile int* flag;
static MPI_Win win;
static int rank, control, puts_, twice;
static void tick(int signal) {
  struct timespec from, now;
  clock_gettime(CLOCK_MONOTONIC, &from);
  do clock_gettime(CLOCK_MONOTONIC, &now);
  while ((now.tv_sec - from.tv_sec) * 1000000000 + now.tv_nsec - from.tv_nsec < 3000);
}
static void give(int to, int number) {
  if (puts_)
    MPI_Put(&number, 1, MPI_INT, to, 0, 1, MPI_INT, win);
  else
    MPI_Accumulate(&number, 1, MPI_INT, to, 0, 1, MPI_INT, MPI_REPLACE, win);
  MPI_Win_flush(to, win);
}
static int take(void) {
  static int last;
  for (int number, zero = 0;; twice++) {
    while (MPI_Win_sync(win), (number = *flag) == 0) {
    }
    if (number == last) {
      __sync_bool_compare_and_swap(flag, number, 0);
      continue;
    }
    if (control)
      MPI_Accumulate(&zero, 1, MPI_INT, rank, 0, 1, MPI_INT, MPI_REPLACE, win),
          MPI_Win_flush(rank, win);
    else
      *flag = 0, MPI_Win_sync(win);
    return last = number;
  }
}
int main(int c, char** v) {
  int number = 0, all;
  for (int i = 1; i < c; i++) control |= !strcmp(v[i], "control"), puts_ |= !strcmp(v[i], "put");
  MPI_Init(&c, &v);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(64, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &flag, &win);
  *flag = 0;
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Win_lock_all(0, win);
  signal(SIGALRM, tick);
  setitimer(ITIMER_REAL, &(struct itimerval){{0, 100 + 7 * rank}, {0, 100}}, 0);
  if (rank == 0) {
    for (double end = MPI_Wtime() + 5; MPI_Wtime() < end; take()) give(1, ++number);
    give(1, -1);
  } else {
    while ((number = take()) > 0) give(0, number);
  }
  setitimer(ITIMER_REAL, &(struct itimerval){0}, 0);
  MPI_Win_unlock_all(win);
  MPI_Allreduce(&twice, &all, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  if (rank == 0)
    printf("RESULT name=applied_twice ok=%d arrived_twice=%d of=%d\n", !all, all, 2 * number);
  MPI_Win_free(&win);
  MPI_Finalize();
  return all != 0;
}
