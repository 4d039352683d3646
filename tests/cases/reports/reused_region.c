// mpiexec -n 2. Rank 1 dies after puts to cells 1 and 6 of a region of 8. The owner detaches it,
// attaches 4 of the cells, and saves a store to cell 1 under its lock. That must spoil the report.
//   early  it detaches before rank 1 dies, and later attaches all 8
// With "control" the store goes to cell 2, of a region that stays attached.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

int main(int c, char** v) {
  const int early = c > 1 && !strcmp(v[1], "early"), control = !strcmp(v[c - 1], "control");
  long *cells = calloc(8, 8), torn = 1, seen;
  int rank, count, flags[2];
  MPI_Aint at, offsets[2], lengths[2];
  MPI_Win win;
  MPI_Init(&c, &v);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_WORLD, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_Win_attach(win, cells, 64), MPI_Get_address(cells, &at);
  MPI_Bcast(&at, 1, MPI_AINT, 0, MPI_COMM_WORLD);
  if (rank == 1) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    MPI_Put(&torn, 1, MPI_LONG, 0, at + 8, 1, MPI_LONG, win);
    MPI_Put(&torn, 1, MPI_LONG, 0, at + 48, 1, MPI_LONG, win);
    MPI_Get(&seen, 1, MPI_LONG, 0, at, 1, MPI_LONG, win);
    MPI_Win_flush_local(0, win);
    MPI_Send(0, 0, MPI_BYTE, 0, 0, MPI_COMM_WORLD);
    MPI_Recv(0, 0, MPI_BYTE, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    raise(SIGKILL);
  }
  MPI_Recv(0, 0, MPI_BYTE, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (early && !control) MPI_Win_detach(win, cells);
  MPI_Send(0, 0, MPI_BYTE, 1, 0, MPI_COMM_WORLD);
  MPI_Recv(0, 0, MPI_BYTE, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPIX_Win_reclaim_count(win, 0, &count);
  if (!early && !control) MPI_Win_detach(win, cells);
  if (!control) MPI_Win_attach(win, cells, early ? 64 : 32);
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
  cells[1 + control] = 42;
  MPI_Win_unlock(0, win);
  MPIX_Win_reclaim_count(win, 0, &count);
  const int error = MPIX_Win_reclaim_ranges(win, 0, 0, 2, offsets, lengths, flags);
  const int ok = error == (control ? MPI_SUCCESS : MPI_ERR_RMA_CONFLICT);
  printf("RESULT name=reused_region ok=%d error=%d\n", ok, error);
  MPI_Win_free(&win);
  MPI_Finalize();
  return !ok;
}
