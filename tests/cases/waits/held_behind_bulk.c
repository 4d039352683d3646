// Host 1 has ranks 0 to 2, host 2 has 3 to 5, and host 3 has 6 to 8. Host 2 is frozen for 1.5 s.
// Rank 0 then puts 256 KiB there, and after it 8 bytes on host 3, whose target notes when they
// land. Rank 1 runs short epochs on host 3, except with `control`. Rank 2 runs long ones there.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
static double now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec + t.tv_nsec / 1e9;
}
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int me, words = 1 << 17;
  volatile double* base;
  double *out = calloc(8, words), sent = 0;
  MPI_Win win;
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Win_allocate(8 * words, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  *base = 0;
  MPI_Barrier(MPI_COMM_WORLD);
  if (me == 0) {
    MPI_Win_lock(MPI_LOCK_SHARED, 3, 0, win), MPI_Win_flush(3, win),
        MPI_Win_lock(MPI_LOCK_SHARED, 6, 0, win), MPI_Win_flush(6, win);
    puts("ready"), fflush(stdout);
    while (access("frozen", F_OK))
      MPI_Put(out, 1, MPI_DOUBLE, 3, 0, 1, MPI_DOUBLE, win), MPI_Win_flush(6, win), usleep(20000);
    MPI_Put(out, words / 4, MPI_DOUBLE, 3, 1, words / 4, MPI_DOUBLE, win);
    sent = now();
    MPI_Put(&sent, 1, MPI_DOUBLE, 6, 0, 1, MPI_DOUBLE, win), MPI_Win_unlock(6, win),
        MPI_Win_unlock(3, win);
  }
  while ((me == 2 || (me == 1 && argc == 1)) && access("over", F_OK)) {
    int count = me == 1 ? 1 : words / 8;
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 6 + me, 0, win),
        MPI_Put(out, count, MPI_DOUBLE, 6 + me, 0, count, MPI_DOUBLE, win),
        MPI_Win_unlock(6 + me, win);
    usleep(5000);
  }
  if (me == 6) {
    while (*base == 0) usleep(500);
    printf("landed after %.0f ms\n", 1000 * (now() - *base));
  }
  while (access("over", F_OK)) usleep(20000);
  MPI_Win_free(&win), MPI_Finalize();
}
