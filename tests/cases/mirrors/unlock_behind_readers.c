/* Rank 0 holds the exclusive lock of a mirrored table for 20 ms, while all others ask to read it
 * under a shared lock. It prints how long its unlock took.   usage: unlock_behind_readers BYTES */
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank;
  MPI_Win win;
  const int bytes = atoi(argv[1]);
  char* table = calloc(bytes, 1);
  MPI_Init(&argc, &argv), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPIX_Win_open("table", bytes, 1, MPI_INFO_NULL, &win);
  if (rank == 0) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    MPI_Put(table, bytes, MPI_BYTE, 0, 0, bytes, MPI_BYTE, win), MPI_Win_flush(0, win);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) {
    usleep(20000);
  } else {
    MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, win);
    MPI_Get(table, bytes, MPI_BYTE, 0, 0, bytes, MPI_BYTE, win);
  }
  const double began = MPI_Wtime();
  MPI_Win_unlock(0, win);
  if (rank == 0) printf("unlock_ms=%.0f\n", 1000 * (MPI_Wtime() - began));
  MPI_Win_free(&win), free(table);
  return MPI_Finalize();
}
