/* Run by srun_quick_exit.sh. It saves, finalizes, and leaves by _exit(0), or with "control" by
 * returning. */
#include <mpi-ext.h>
#include <mpi.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char** argv) {
  char* state;
  MPI_Win win;
  MPI_Aint bytes = 64 << 20;
  MPI_Init(&argc, &argv);
  MPI_Win_allocate(bytes, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &state, &win);
  memset(state, 7, bytes);
  MPIX_Win_checkpoint(win, "tide", 7);
  MPI_Win_free(&win);
  MPI_Finalize();
  if (argc < 2) _exit(0);
  return 0;
}
