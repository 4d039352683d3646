/* Run by small_rack.sh. Each of eight ranks saves 64 MiB under a name of its own. After the
 * script's two crashes, the rank that it picks restores every name. */
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

#include "../lib/noise.h"

static void await_file(const char* name) {
  while (access(name, F_OK)) usleep(20000);
}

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
  fill_with_noise(state, bytes), state[bytes - 1] = rank + 1;
  snprintf(name, sizeof name, "member-%d", rank);
  MPIX_Win_checkpoint(win, name, 1);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) printf("ready\n");
  await_file("go");
  snprintf(name, sizeof name, "restore.%d", rank + 1);
  for (int other = 0; other < 8 && !access(name, F_OK); other++) {
    char its[16];
    MPI_Count step;
    snprintf(its, sizeof its, "member-%d", other);
    int error = MPIX_Win_restore(win, its, &step);
    if (error || state[bytes - 1] != other + 1) failed++, printf("%s: error %d\n", its, error);
    if (other == 7) printf("lost=%d\n", failed);
  }
  MPI_Win_free(&win);
  MPI_Finalize();
  return 0;
}
