/* The ranks open WINDOWS mirrored windows between them, write a number into each, and close it.
 * usage: many_windows WINDOWS */
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char** argv) {
  int rank, size;
  char name[32];
  MPI_Win win;
  MPI_Init(NULL, NULL), MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &size),
      MPI_Barrier(MPI_COMM_WORLD);
  const double began = MPI_Wtime();
  for (long i = rank; i < atol(argv[1]); i += size) {
    sprintf(name, "w%015ld", i), MPIX_Win_open(name, 8, 8, MPI_INFO_NULL, &win);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win), MPI_Put(&i, 1, MPI_LONG, 0, 0, 1, MPI_LONG, win),
        MPI_Win_unlock(0, win);
    MPI_Win_free(&win);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) printf("written seconds=%.2f\n", MPI_Wtime() - began);
  return MPI_Finalize();
}
