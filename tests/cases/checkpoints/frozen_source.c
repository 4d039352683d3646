/* Rank 0 saves, and rank 1 restores from rank 0's machine, which freezes as the first bytes arrive.
 * The other copy is on a healthy machine, so the restore must not wait for the expulsion. mpiexec
 * -n 8 --machines 8. With "control" the machine freezes just before the call. */
#include <mpi-ext.h>
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

#include "../lib/noise.h"

static volatile char* state;
static int group; /* a stand-in machine is one process group */

static void* freeze_at_first_byte(void* unused) {
  while (state[0] == 0) usleep(100);
  kill(-group, SIGSTOP);
  return NULL;
}

int main(int argc, char** argv) {
  int rank, provided, ok = 1, control = argc > 1 && !strcmp(argv[1], "control");
  const char* name = "surge"; /* whose list that machine does not keep */
  MPI_Win win;
  MPI_Count step;
  pthread_t thread;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &provided);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Aint bytes = rank < 2 ? 256 << 20 : 0;
  MPI_Win_allocate(bytes, 1, MPI_INFO_NULL, MPI_COMM_SELF, (void*)&state, &win);
  if (rank == 0) {
    fill_with_noise((char*)state, bytes), state[0] = state[bytes - 1] = 7;
    MPIX_Win_checkpoint(win, name, 1), sleep(1);
  }
  group = getpgrp();
  MPI_Bcast(&group, 1, MPI_INT, 0, MPI_COMM_WORLD);
  if (rank == 1) {
    control ? kill(-group, SIGSTOP) : pthread_create(&thread, NULL, freeze_at_first_byte, NULL);
    double took = -MPI_Wtime();
    MPIX_Win_restore(win, name, &step);
    took += MPI_Wtime();
    kill(-group, SIGKILL);
    printf("RESULT name=frozen_source ok=%d took=%.1fs\n", ok = took < 15 && state[bytes - 1] == 7,
           took);
  }
  MPI_Win_free(&win);
  MPI_Finalize();
  return !ok;
}
