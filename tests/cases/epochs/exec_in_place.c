// Without address randomization, a rank that holds a lock starts its own program again, with the
// same arguments and an environment of the same length. The next rank must get the lock within 5 s.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/personality.h>
#include <unistd.h>

extern char** environ;

int main(int argc, char** argv) {
  char* life = getenv("LIFE");
  if (life == NULL) return personality(ADDR_NO_RANDOMIZE), putenv("LIFE=1"), execv(argv[0], argv);
  if (*life == '2') return sleep(7);
  char* variables[1000] = {NULL};  // MPI_Init removes some
  for (int i = 0; i < 999 && environ[i] != NULL; ++i) variables[i] = environ[i];
  int rank, count;
  long* cell;
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &cell, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  if (rank == 1) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win), MPI_Win_flush(0, win);
    sleep(2);  // so that the engine has looked at it
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) *life = '2', execve(argv[0], argv, variables);
  const double began = MPI_Wtime();
  const int told = MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win) == MPIX_ERR_LOCK_RECLAIMED;
  const double waited = MPI_Wtime() - began;
  MPIX_Comm_ack_failed(MPI_COMM_WORLD, 1, &count);
  printf("RESULT name=exec_in_place ok=%d told=%d waited=%.1fs\n", told && waited < 5, told,
         waited);
  return MPI_Finalize();
}
