/* Two saves of 128 MiB in the background, one of 1 MiB under the same name, and a drop. The drop
 * must free the memory that those saves have left. mpiexec -n 2 --machines 2. With "control" the
 * last save has 128 MiB too. */
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

#include "../lib/noise.h"

static long engine_mib(void) {
  char text[256];
  long kib = -1;
  snprintf(text, sizeof text, "/proc/%d/status", getppid());
  FILE* file = fopen(text, "r");
  while (fgets(text, sizeof text, file)) sscanf(text, "RssAnon: %ld", &kib);
  fclose(file);
  return kib >> 10;
}

int main(int argc, char** argv) {
  int rank, ok = 1;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 1; step <= 3; step++) {
    char* state;
    MPI_Win win;
    MPI_Request request;
    MPI_Aint bytes = (step < 3 || argc > 1 ? 128 : 1) << 20;
    MPI_Win_allocate(bytes, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &state, &win);
    fill_with_noise(state, bytes);
    MPIX_Win_icheckpoint(win, "tide", step, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    MPI_Win_free(&win);
  }
  if (rank == 0) {
    long before = engine_mib();
    MPIX_Checkpoint_drop("tide");
    sleep(5);
    long after = engine_mib();
    printf("RESULT name=drop_after_shrinking ok=%d engine_before=%ld MiB, after=%ld MiB\n",
           ok = after < 64, before, after);
  }
  MPI_Finalize();
  return !ok;
}
