// In a job started with oom_score_adj 1000, as best-effort containers are, a machine's windows are
// filled from another machine. When memory runs out the kernel kills the highest oom_score, which
// must be a rank's and not the engine's. With "control" the windows stay untouched.
// With "saved" they are in a checkpoint too.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static int score(int pid) {
  char path[64];
  int value = -1;
  sprintf(path, "/proc/%d/oom_score", pid);
  FILE* file = fopen(path, "r");
  if (!file || fscanf(file, "%d", &value) != 1) exit(2);
  fclose(file);
  return value;
}
int main(int c, char** v) {
  int rank, best, ok = 1, control = c > 1 && !strcmp(v[1], "control");
  long bytes = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE) / 250 >> 20 << 20;
  static char block[1 << 20];
  const int saved = c > 1 && !strcmp(v[1], "saved");
  for (size_t i = 0; saved && i < sizeof block; ++i) block[i] = rand();  // so it is not compressed
  char* base;
  MPI_Win win;
  MPI_Init(&c, &v);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(rank < 2 ? bytes : 0, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  if (rank < 2) memset(base, 1, bytes);
  MPI_Win_fence(0, win);
  for (long at = 0; rank >= 2 && !control && at < bytes; at += sizeof block)
    MPI_Put(block, sizeof block, MPI_BYTE, rank - 2, at, sizeof block, MPI_BYTE, win);
  MPI_Win_fence(0, win);
  if (saved) MPIX_Win_checkpoint(win, "state", 1);
  sleep(3);
  int mine = rank < 2 ? score(getpid()) : 0;
  MPI_Reduce(&mine, &best, 1, MPI_INT, MPI_MAX, 0, MPI_COMM_WORLD);
  if (rank == 0) {
    int engine = score(getppid());
    printf("RESULT name=oom_order ok=%d engine_score=%d best_rank_score=%d\n", ok = best > engine,
           engine, best);
  }
  MPI_Win_free(&win);
  MPI_Finalize();
  return !ok;
}
