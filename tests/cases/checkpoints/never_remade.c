/* Run by never_remade.sh. Rank 0 saves; its machine crashes; 20 s later so does the machine that
 * had the second copy; rank 1 restores. Two other machines had room for a new copy all the time. */
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

#include "../lib/noise.h"

int main(int argc, char** argv) {
  int rank;
  char* state;
  MPI_Win win;
  MPI_Count step = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Aint bytes = rank < 2 ? 320 << 20 : 0;
  MPI_Win_allocate(bytes, 1, MPI_INFO_NULL, MPI_COMM_SELF, &state, &win);
  if (rank == 0)
    fill_with_noise(state, bytes), state[bytes - 1] = 7, MPIX_Win_checkpoint(win, "state", 1);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_Barrier(MPI_COMM_WORLD);
  sleep(1);
  if (rank == 2) sleep(20);
  if (rank == 0 || rank == 2) printf("crash %d\n", rank), pause();
  if (rank == 1) {
    MPI_Recv(NULL, 0, MPI_INT, 2, 0, MPI_COMM_WORLD,
             MPI_STATUS_IGNORE); /* fails at the second crash */
    int error = MPIX_Win_restore(win, "state", &step);
    printf("RESULT name=never_remade ok=%d error=%d step=%d\n", !error && state[bytes - 1] == 7,
           error, (int)step);
  }
  MPI_Win_free(&win);
  MPI_Finalize();
  return 0;
}
