// Two ranks of one machine pass a token of four words by MPI_Put. The owner polls until all four
// have come, and clears them with stores. A timer interrupts both, as a profiler would. No word may
// come back. With "control" the token is one word.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/time.h>
#include <time.h>

enum { kMostWords = 4 };
static volatile long* box;
static MPI_Win win;
static int words, twice;

static void tick(int number) {
  struct timespec from, now;
  clock_gettime(CLOCK_MONOTONIC, &from);
  do clock_gettime(CLOCK_MONOTONIC, &now);
  while ((now.tv_sec - from.tv_sec) * 1000000000 + now.tv_nsec - from.tv_nsec < 3000);
}

static void give(int to, long number) {
  const long token[kMostWords] = {number, number, number, number};
  MPI_Put(token, words, MPI_LONG, to, 0, words, MPI_LONG, win);
  MPI_Win_flush(to, win);
}

static long take(void) {
  static long last;
  int came_back = 0;
  for (int i = 0; i < words; ++i) {
    for (long seen; MPI_Win_sync(win), (seen = box[i]) == 0 || seen == last;)
      came_back |= seen != 0;
  }
  twice += came_back;
  last = box[0];
  for (int i = 0; i < words; ++i) box[i] = 0;
  MPI_Win_sync(win);
  return last;
}

int main(int argc, char** argv) {
  int rank, all;
  long number = 0;
  words = strcmp(argv[argc - 1], "control") == 0 ? 1 : kMostWords;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(64, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &box, &win);
  for (int i = 0; i < words; ++i) box[i] = 0;
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Win_lock_all(0, win);
  signal(SIGALRM, tick);
  setitimer(ITIMER_REAL, &(struct itimerval){{0, 100 + 7 * rank}, {0, 100}}, 0);
  if (rank == 0) {
    for (const double end = MPI_Wtime() + 3; MPI_Wtime() < end; take()) give(1, ++number);
    give(1, -1);
  } else {
    while ((number = take()) > 0) give(0, number);
  }
  setitimer(ITIMER_REAL, &(struct itimerval){0}, 0);
  MPI_Win_unlock_all(win);
  MPI_Allreduce(&twice, &all, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  if (rank == 0)
    printf("RESULT name=long_put_twice ok=%d came_back=%d of=%ld\n", !all, all, 2 * number);
  MPI_Win_free(&win);
  MPI_Finalize();
  return all != 0;
}
