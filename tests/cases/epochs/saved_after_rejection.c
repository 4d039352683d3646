// Rank 1's MPI_Rput misses the attached memory, and it asks MPIX_Win_target_error why. It then puts
// 42 in the right place, and its flush succeeds. It dies. The report must not call the saved bytes
// safe to roll back. With "local" the rejection comes from MPI_Win_flush_local; with "control" from
// MPI_Win_flush.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
int main(int c, char** v) {
  static long cells[2];
  int rank, ok = 1, count = 0, flags = -1, flushed = -1, why;
  const char* how = c > 1 ? v[c - 1] : "";
  long value = 42, before = 0;
  MPI_Aint cell, offset, length;
  MPI_Win win;
  MPI_Init(&c, &v);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_WORLD, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_Win_attach(win, cells, sizeof(long));
  MPI_Get_address(cells, &cell);
  MPI_Bcast(&cell, 1, MPI_AINT, 0, MPI_COMM_WORLD);
  if (rank == 1) {
    MPI_Request request;
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    if (!strcmp(how, "control") || !strcmp(how, "local")) {
      MPI_Put(&value, 1, MPI_LONG, 0, cell + 8, 1, MPI_LONG, win);
      (*how == 'c' ? MPI_Win_flush : MPI_Win_flush_local)(0, win);
    } else {
      MPI_Rput(&value, 1, MPI_LONG, 0, cell + 8, 1, MPI_LONG, win, &request);
      MPI_Wait(&request, MPI_STATUS_IGNORE);
    }
    MPIX_Win_target_error(win, 0, &why);
    MPI_Put(&value, 1, MPI_LONG, 0, cell, 1, MPI_LONG, win);
    flushed = MPI_Win_flush(0, win);
    MPI_Ssend(&flushed, 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
    raise(SIGKILL);
  }
  MPI_Recv(&flushed, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  while (MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win) == MPIX_ERR_LOCK_RECLAIMED) {
  }
  MPIX_Win_reclaim_count(win, 0, &count);
  if (count > 0) MPIX_Win_reclaim_ranges(win, 0, 0, 1, &offset, &length, &flags);
  if (flags == 0) MPI_Put(&before, 1, MPI_LONG, 0, offset, 1, MPI_LONG, win);
  MPIX_Win_repaired(win, 0);
  MPI_Win_unlock(0, win);
  ok = flushed != MPI_SUCCESS || cells[0] == 42;
  printf("RESULT name=saved_after_rejection ok=%d flush=%d reports=%d flags=%d value=%ld\n", ok,
         flushed, count, flags, cells[0]);
  MPI_Win_free(&win);
  MPI_Finalize();
  return !ok;
}
