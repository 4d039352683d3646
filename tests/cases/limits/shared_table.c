/* Rank 0 writes a table of 4 MiB into a window, and then every rank reads it once under a shared
 * lock, or writes it again.   usage: shared_table mirrored|ordinary [writers] */
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { kWords = 512 * 1024 };
static unsigned long table[kWords];
static unsigned long word(long i) { return (i + 1) * 0x9e3779b97f4a7c15ul >> (i & 7); }

static long engine_peak_mib(void) {
  char line[256];
  long kib = 0;
  sprintf(line, "/proc/%d/status", getppid());
  for (FILE* status = fopen(line, "r"); status && fgets(line, sizeof line, status);)
    sscanf(line, "VmHWM: %ld", &kib);
  return kib >> 10;
}

int main(int argc, char** argv) {
  int rank;
  void* base;
  MPI_Win win;
  MPI_Init(NULL, NULL), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (*argv[1] == 'm')
    MPIX_Win_open("table", sizeof table, 8, MPI_INFO_NULL, &win);
  else
    MPI_Win_allocate(rank ? 0 : sizeof table, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  if (rank == 0) {
    for (long i = 0; i < kWords; i++) table[i] = word(i);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win),
        MPI_Put(table, kWords, MPI_LONG, 0, 0, kWords, MPI_LONG, win), MPI_Win_unlock(0, win);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  const double began = MPI_Wtime();
  for (long i = 0; argc > 2 && i < kWords; i++) table[i] = word(i);
  MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, win);
  if (argc > 2)
    MPI_Accumulate(table, kWords, MPI_LONG, 0, 0, kWords, MPI_LONG, MPI_REPLACE, win);
  else
    MPI_Get(table, kWords, MPI_LONG, 0, 0, kWords, MPI_LONG, win);
  MPI_Win_unlock(0, win);
  MPI_Barrier(MPI_COMM_WORLD);
  long mine[2] = {0, engine_peak_mib()}, most[2];
  for (long i = 0; i < kWords; i++) mine[0] += table[i] != word(i);
  MPI_Reduce(mine, most, 2, MPI_LONG, MPI_MAX, 0, MPI_COMM_WORLD);
  if (rank == 0)
    printf("read wrong=%ld engine_mib=%ld seconds=%.1f\n", most[0], most[1], MPI_Wtime() - began);
  MPI_Win_free(&win);
  return MPI_Finalize();
}
