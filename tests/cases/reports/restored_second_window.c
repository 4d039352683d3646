// Rank 0 exposes one cell in two windows. A holder dies after a put through the first. Rank 0 then
// restores the second from a checkpoint, and a rollback of the first must not undo that. With
// "control" it puts the saved value through the second instead.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>

int main(int c, char** v) {
  const long zero = 0, one = 1, saved = 7;
  long cell = saved;
  int rank, count = 0, flags, ok = 1;
  MPI_Aint offset, length;
  MPI_Count step;
  MPI_Win first, second;
  MPI_Init(&c, &v);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_create(&cell, 8, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &first);
  MPI_Win_create(&cell, 8, 1, MPI_INFO_NULL, MPI_COMM_SELF, &second);
  MPI_Win_set_errhandler(first, MPI_ERRORS_RETURN);
  if (rank == 0) MPIX_Win_checkpoint(second, "second", 1);
  cell = zero;
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, first);
    MPI_Put(&one, 1, MPI_LONG, 0, 0, 1, MPI_LONG, first);
    MPI_Win_flush_local(0, first);
    raise(SIGKILL);
  }
  MPI_Recv(0, 0, MPI_BYTE, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (!strcmp(v[c - 1], "control")) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, second);
    MPI_Put(&saved, 1, MPI_LONG, 0, 0, 1, MPI_LONG, second);
    MPI_Win_unlock(0, second);
  } else {
    MPIX_Win_restore(second, "second", &step);
  }
  const long restored = cell;
  while (MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, first) == MPIX_ERR_LOCK_RECLAIMED) {
  }
  MPIX_Win_reclaim_count(first, 0, &count);
  if (count > 0 &&
      MPIX_Win_reclaim_ranges(first, 0, 0, 1, &offset, &length, &flags) == MPI_SUCCESS && !flags) {
    MPI_Put(&zero, 1, MPI_LONG, 0, 0, 1, MPI_LONG, first);
  }
  ok = MPI_Win_unlock(0, first) == MPI_SUCCESS && cell == saved;
  printf("RESULT name=restored_second_window ok=%d restored=%ld cell=%ld\n", ok, restored, cell);
  MPI_Win_free(&second);
  MPI_Win_free(&first);
  MPI_Finalize();
  return !ok;
}
