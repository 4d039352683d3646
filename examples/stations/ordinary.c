/* The ordinary main program of stations.h. A rank's death ends its job. */
#include "stations.h"

static void epoch(void (*body)(void)) {
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
  body();
  MPI_Win_unlock(0, win);
}

int main(int argc, char** argv) {
  start(argc, argv);
  if (rank != 0) epoch(post_row);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) epoch(print_mean);
  MPI_Win_free(&win);
  return MPI_Finalize();
}
