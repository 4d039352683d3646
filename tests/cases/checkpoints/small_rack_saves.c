/* Run by small_rack_saves.sh. Each of eight ranks saves 64 MiB under a name of its own. After the
 * script's crash, each saves 30 times more, with one byte changed. */
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

#include "../lib/noise.h"

int main(int argc, char** argv) {
  int rank, failed = 0;
  char *state, name[16];
  MPI_Win win;
  MPI_Aint bytes = 64 << 20;
  MPI_Init(&argc, &argv);
  setbuf(stdout, NULL);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(bytes, 1, MPI_INFO_NULL, MPI_COMM_SELF, &state, &win);
  fill_with_noise(state, bytes);
  snprintf(name, sizeof name, "member-%d", rank);
  MPIX_Win_checkpoint(win, name, 1);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) printf("ready\n");
  while (access("go", F_OK)) usleep(20000);
  for (int step = 2; step < 32; step++, usleep(300000)) {
    state[0] = step;
    failed += MPIX_Win_checkpoint(win, name, step) == MPI_ERR_NO_MEM;
  }
  printf("failed=%d\n", failed);
  MPI_Win_free(&win);
  return MPI_Finalize();
}
