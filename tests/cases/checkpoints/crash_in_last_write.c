/* Run by crash_in_last_write.sh. It saves and syncs step 1, saves step 2, and finalizes. A save has
 * 32 MiB. */
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank, ranks;
  char *state, name[16];
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  snprintf(name, sizeof name, "group.%d", rank);
  FILE* file = fopen(name, "w");
  fprintf(file, "%d\n", getpgrp()); /* a stand-in machine is one process group */
  fclose(file);
  MPI_Aint bytes = (32 << 20) / ranks;
  MPI_Win_allocate(bytes, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &state, &win);
  for (int step = 1; step <= 2; step++) {
    memset(state, step, bytes);
    MPIX_Win_checkpoint(win, "tide", step);
    if (rank == 0 && step == 1) MPIX_Checkpoint_sync("tide"), fclose(fopen("slow", "w"));
  }
  MPI_Win_free(&win);
  MPI_Finalize();
  return 0;
}
