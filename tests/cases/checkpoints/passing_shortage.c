/* Run by passing_shortage.sh. Rank 0 saves 64 MiB, and the rank that the script picks restores. */
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

#include "../lib/noise.h"

int main(int argc, char** argv) {
  int rank;
  char* state;
  MPI_Win win;
  MPI_Count step;
  MPI_Aint bytes = 64 << 20;
  MPI_Init(&argc, &argv);
  setbuf(stdout, NULL);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(bytes, 1, MPI_INFO_NULL, MPI_COMM_SELF, &state, &win);
  if (rank == 0) {
    fill_with_noise(state, bytes);
    state[bytes - 1] = 1;
    MPIX_Win_checkpoint(win, "state", 1);
  }
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) printf("ready\n");
  while (access("go", F_OK)) usleep(20000);
  printf("lost=%d\n", MPIX_Win_restore(win, "state", &step) || state[bytes - 1] != 1);
  MPI_Win_free(&win);
  return MPI_Finalize();
}
