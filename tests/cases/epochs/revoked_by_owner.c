// A rank revokes its own window while the others write to it, and at once clears it by plain
// stores. Nothing may land afterwards.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

enum { kCells = 4096, kRounds = 40 };

int main(int argc, char** argv) {
  static long ones[kCells];
  int rank, spoiled = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int i = 0; i < kCells; i++) ones[i] = 1;
  for (int round = 0; round < kRounds; round++) {
    volatile long* cells;
    MPI_Win win;
    MPI_Win_allocate(sizeof ones, sizeof *ones, MPI_INFO_NULL, MPI_COMM_WORLD, &cells, &win);
    MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
    cells[0] = 0;
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) {
      int written = 0;
      while (cells[0] == 0) usleep(100);
      MPIX_Win_revoke(win);
      for (int i = 0; i < kCells; i++) cells[i] = 0;
      usleep(20000);
      for (int i = 0; i < kCells; i++) written |= cells[i] != 0;
      spoiled += written;
    } else {
      MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, win);
      do MPI_Put(ones, kCells, MPI_LONG, 0, 0, kCells, MPI_LONG, win);
      while (MPI_Win_flush(0, win) == MPI_SUCCESS);
      MPI_Win_unlock(0, win);
    }
    MPI_Win_free(&win);
  }
  if (rank == 0)
    printf("RESULT name=revoked_by_owner ok=%d spoiled=%d of %d\n", spoiled == 0, spoiled, kRounds);
  MPI_Finalize();
  return spoiled != 0;
}
