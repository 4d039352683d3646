// Rank 0 exposes the same cells in two windows. On its machine, rank 1 writes through the first and
// rank 2 through the second, in turns, each often enough to be let into the gate. Rank 1 dies with
// its last puts unflushed. Exactly the cells that rank 2 wrote after it must count as rewritten.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>

enum { CELLS = 6, WARM_UP = 3 };
static const long one = 1;

// After saved puts to the last cell, which make this window the one that was last written.
static void put_cells(const char* cells, MPI_Win win, int may_save) {
  for (int i = 0; i < WARM_UP; i++) {
    MPI_Put(&one, 1, MPI_LONG, 0, CELLS, 1, MPI_LONG, win);
    may_save ? MPI_Win_flush(0, win) : MPI_Win_flush_local(0, win);
  }
  for (; *cells; cells++) MPI_Put(&one, 1, MPI_LONG, 0, *cells - '0', 1, MPI_LONG, win);
  MPI_Win_flush_local(0, win);
}

int main(int c, char** v) {
  const char* const turns[] = {"015", "012", "23", "34"};  // rank 2 begins
  int rank, ok = 1;
  long* cells;
  MPI_Win first, second;
  MPI_Init(&c, &v);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_allocate(8 * (CELLS + 1), 8, MPI_INFO_NULL, MPI_COMM_WORLD, &cells, &first);
  MPI_Win_create(cells, 8 * (CELLS + 1), 8, MPI_INFO_NULL, MPI_COMM_WORLD, &second);
  MPI_Win_set_errhandler(first, MPI_ERRORS_RETURN);
  MPI_Win_set_errhandler(second, MPI_ERRORS_RETURN);
  if (rank != 0) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, rank == 1 ? first : second);
  for (int turn = 0; turn < 4; turn++) {
    if (rank == 2 && turn % 2 == 0) put_cells(turns[turn], second, 1), MPI_Win_flush(0, second);
    if (rank == 1 && turn % 2 == 1) put_cells(turns[turn], first, turn == 1);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  if (rank == 1) raise(SIGKILL);
  MPI_Recv(0, 0, MPI_BYTE, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (rank == 2) {
    const int expected[CELLS] = {0, MPIX_RANGE_REWRITTEN, MPIX_RANGE_REWRITTEN, 0, 0, -1};
    int count, origin, cause, flags[CELLS], found[CELLS + 1] = {-1, -1, -1, -1, -1, -1};
    MPI_Aint offsets[CELLS], lengths[CELLS];
    MPI_Count ranges = 0;
    put_cells("1", second, 1);
    ok = MPI_Win_unlock(0, second) == MPI_SUCCESS;
    MPIX_Win_reclaim_count(first, 0, &count);
    MPIX_Win_reclaim_info(first, 0, 0, &origin, &cause, &ranges);
    ok &= MPIX_Win_reclaim_ranges(first, 0, 0, CELLS, offsets, lengths, flags) == MPI_SUCCESS;
    for (int i = 0; ok && i < ranges; i++) {
      for (MPI_Aint at = offsets[i]; at < offsets[i] + lengths[i]; at += 8)
        found[at / 8] = flags[i];
    }
    for (int cell = 0; cell < CELLS; cell++) ok &= found[cell] == expected[cell];
    printf("RESULT name=windows_in_turn ok=%d flags=%d,%d,%d,%d,%d,%d\n", ok, found[0], found[1],
           found[2], found[3], found[4], found[5]);
  }
  MPI_Win_free(&second);
  MPI_Win_free(&first);
  MPI_Finalize();
  return !ok;
}
