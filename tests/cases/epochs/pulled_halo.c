// A holder dies after a put. The owner later pulls a halo into those bytes of its window, by
// MPI_Get under MPI_Win_lock_all. The report must then be refused, or a repair undoes the halo.
// With "control" the owner flushes before MPI_Win_unlock_all.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
int main(int c, char** v) {
  int rank, ok = 1, count = 0, flags = -1;
  long *cell, value = 1;
  MPI_Win win;
  MPI_Init(&c, &v);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &cell, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  *cell = rank == 2 ? 42 : 0;
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    MPI_Put(&value, 1, MPI_LONG, 0, 0, 1, MPI_LONG, win);
    MPI_Win_flush_local(0, win);
    raise(SIGKILL);
  } else if (rank == 0) {
    MPI_Recv(0, 0, MPI_BYTE, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    while (MPI_Win_lock_all(0, win) == MPIX_ERR_LOCK_RECLAIMED) {
    }
    MPI_Get(cell, 1, MPI_LONG, 2, 0, 1, MPI_LONG, win);
    if (c > 1 && !strcmp(v[1], "control")) MPI_Win_flush(2, win);
    MPI_Win_unlock_all(win);
    MPI_Send(0, 0, MPI_BYTE, 2, 0, MPI_COMM_WORLD);
  } else {
    MPI_Aint offset, length;
    long before = 0;
    MPI_Recv(0, 0, MPI_BYTE, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    MPIX_Win_reclaim_count(win, 0, &count);
    if (count > 0) MPIX_Win_reclaim_ranges(win, 0, 0, 1, &offset, &length, &flags);
    if (flags == 0) MPI_Put(&before, 1, MPI_LONG, 0, 0, 1, MPI_LONG, win);
    MPIX_Win_repaired(win, 0);
    MPI_Get(&value, 1, MPI_LONG, 0, 0, 1, MPI_LONG, win);
    ok = MPI_Win_unlock(0, win) == MPI_SUCCESS && value == 42;
    printf("RESULT name=pulled_halo ok=%d reports=%d flags=%d value=%ld\n", ok, count, flags,
           value);
  }
  MPI_Win_free(&win);
  MPI_Finalize();
  return !ok;
}
