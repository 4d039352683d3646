// A holder dies after a put. The owner, told of the report, later stores to those bytes under its
// own lock, and unlocks. The report must no longer give them flags 0, "safe to roll back", or a
// repair undoes the saved store. With "control" the owner uses MPI_Put. With "same" it stores the
// value that the dead holder had put.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
int main(int c, char** v) {
  int rank, ok = 1, count = 0, flags = -1;
  const long saved = strcmp(v[c - 1], "same") ? 42 : 1;
  long *cell, value = 1;
  MPI_Win win;
  MPI_Init(&c, &v);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &cell, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    MPI_Put(&value, 1, MPI_LONG, 0, 0, 1, MPI_LONG, win);
    MPI_Win_flush_local(0, win);
    raise(SIGKILL);
  } else if (rank == 0) {
    MPI_Recv(0, 0, MPI_BYTE, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    while (MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win) == MPIX_ERR_LOCK_RECLAIMED) {
    }
    value = saved;
    if (c > 1 && !strcmp(v[1], "control"))
      MPI_Put(&value, 1, MPI_LONG, 0, 0, 1, MPI_LONG, win);
    else
      *(volatile long*)cell = value;
    MPI_Win_unlock(0, win);
    MPI_Send(0, 0, MPI_BYTE, 2, 0, MPI_COMM_WORLD);
  } else {
    MPI_Aint offset, length;
    long before = 0;
    MPI_Recv(0, 0, MPI_BYTE, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    MPIX_Win_reclaim_count(win, 0, &count);
    int error = MPIX_Win_reclaim_ranges(win, 0, 0, 1, &offset, &length, &flags);
    MPI_Error_class(error, &error);
    const int told = error ? error == MPI_ERR_RMA_CONFLICT : flags == MPIX_RANGE_REWRITTEN;
    if (flags == 0) MPI_Put(&before, 1, MPI_LONG, 0, 0, 1, MPI_LONG, win);
    MPIX_Win_repaired(win, 0);
    MPI_Get(&value, 1, MPI_LONG, 0, 0, 1, MPI_LONG, win);
    ok = MPI_Win_unlock(0, win) == MPI_SUCCESS && count == 1 && told && value == saved;
    printf("RESULT name=store_after_report ok=%d reports=%d flags=%d value=%ld\n", ok, count, flags,
           value);
  }
  MPI_Win_free(&win);
  MPI_Finalize();
  return !ok;
}
