// mpiexec -n 3. Rank 1 dies after a put. The owner repairs by plain stores under its exclusive
// lock, and rank 2, which only logs reports, reads them meanwhile. Neither may get an error. With
// "unrepaired" the owner then unlocks without retiring the report, which must be spoiled.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>

static int read_report(MPI_Win win) {
  MPI_Aint offset, length;
  int count, flags;
  MPIX_Win_reclaim_count(win, 0, &count);
  return MPIX_Win_reclaim_ranges(win, 0, 0, 1, &offset, &length, &flags);
}

static void meet(int other) {
  MPI_Sendrecv(0, 0, MPI_BYTE, other, 0, 0, 0, MPI_BYTE, other, 0, MPI_COMM_WORLD,
               MPI_STATUS_IGNORE);
}

int main(int c, char** v) {
  const int repairs = strcmp(v[c - 1], "unrepaired") != 0;
  long *cells, torn[2] = {1, 1};
  int rank, during, after = MPI_SUCCESS;
  MPI_Win win;
  MPI_Init(&c, &v);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_allocate(16, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &cells, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  if (rank == 1) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    MPI_Put(torn, 2, MPI_LONG, 0, 0, 2, MPI_LONG, win);
    MPI_Win_flush_local(0, win);
    raise(SIGKILL);
  }
  MPI_Recv(0, 0, MPI_BYTE, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (rank == 0) {
    while (MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win) == MPIX_ERR_LOCK_RECLAIMED) {
    }
    during = read_report(win);
    cells[0] = 0;
    meet(2), meet(2);
    cells[1] = 0;
    if (repairs) after = MPIX_Win_repaired(win, 0);
    MPI_Win_unlock(0, win);
    meet(2);
    if (!repairs) after = read_report(win);
  } else {
    meet(0);
    during = read_report(win);
    meet(0), meet(0);
    if (!repairs) after = read_report(win);
  }
  const int ok = during == MPI_SUCCESS && after == (repairs ? MPI_SUCCESS : MPI_ERR_RMA_CONFLICT);
  printf("RESULT name=watched_repair ok=%d during=%d after=%d\n", ok, during, after);
  MPI_Win_free(&win);
  MPI_Finalize();
  return !ok;
}
