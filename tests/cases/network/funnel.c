// The usual output step of a model: every rank's tile goes to rank 0 by MPI_Gather, one level at a
// time, and rank 0 takes a moment to write each level. Rank 0 should need about one receive buffer.
// Run: mpiexec -n 1024 --machines 32 funnel [KIB=64] [LEVELS=40]
// It needs up to 10 GiB. The job may also lose the live machine of rank 0.
// ok=1 if rank 0's peak memory grows by less than the receive buffer plus 256 MiB.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static long peak_mib(void) {
  char line[256];
  long kib = 0;
  FILE* status = fopen("/proc/self/status", "r");
  while (fgets(line, sizeof line, status)) sscanf(line, "VmHWM: %ld", &kib);
  fclose(status);
  return kib >> 10;
}

int main(int argc, char** argv) {
  int me, ranks, wrong = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  const size_t tile = (size_t)(argc > 1 ? atoi(argv[1]) : 64) << 10;
  const int levels = argc > 2 ? atoi(argv[2]) : 40;
  char* mine = malloc(tile);
  char* all = me == 0 ? malloc(tile * ranks) : NULL;
  if (me == 0) memset(all, 1, tile * ranks);
  MPI_Barrier(MPI_COMM_WORLD);
  const long before = peak_mib();
  for (int level = 0; level < levels; ++level) {
    memset(mine, me + level, tile);
    MPI_Gather(mine, (int)tile, MPI_BYTE, all, (int)tile, MPI_BYTE, 0, MPI_COMM_WORLD);
    if (me != 0) continue;
    for (int r = 0; r < ranks; ++r) wrong += all[r * tile] != (char)(r + level);
    usleep(50000);
  }
  const long grew = peak_mib() - before, buffer = (long)(tile * ranks >> 20);
  const int ok = me != 0 || (wrong == 0 && grew < buffer + 256);
  if (me == 0)
    printf("RESULT name=funnel ok=%d ranks=%d buffer_mib=%ld root_grew_mib=%ld wrong=%d\n", ok,
           ranks, buffer, grew, wrong);
  MPI_Finalize();
  return !ok;
}
