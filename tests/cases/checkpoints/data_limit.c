/* Run by data_limit.sh. Restores and saves 32 MiB, either of which may find no memory. */
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>

#include "../lib/noise.h"

int main(int argc, char** argv) {
  char* state;
  MPI_Win win;
  MPI_Count step;
  MPI_Init(&argc, &argv);
  MPI_Win_allocate(32 << 20, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &state, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  fputs("began\n", stderr);
  MPI_Barrier(MPI_COMM_WORLD);
  int restored = MPIX_Win_restore(win, "state", &step);
  fprintf(stderr, "restore=%d\n", restored);
  fill_with_noise(state, 32 << 20);
  int saved = MPIX_Win_checkpoint(win, "state", 1);
  MPI_Win_free(&win);
  MPI_Finalize();
  return saved != MPI_SUCCESS && saved != MPI_ERR_NO_MEM;
}
