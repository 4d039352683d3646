// With no fault at all, a window is revoked while a rank puts columns into it. Every rank's fence
// fails, and all agree on that. The target then saves zeros through a new window on the same array
// (store: by plain stores); no old put may land on them.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { kRows = 4096, kColumns = 512, kCells = kRows * kColumns, kRounds = 15 };
static int argument_count;
static char** arguments;
static int has(const char* word) {
  for (int i = 1; i < argument_count; i++)
    if (!strcmp(arguments[i], word)) return 1;
  return 0;
}
static double grid[kCells], ones[kRows], zeros[kRows];
static MPI_Win expose(void) {
  MPI_Win win;
  MPI_Win_create(grid, sizeof grid, sizeof *grid, MPI_INFO_NULL, MPI_COMM_WORLD, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  return win;
}

// Rank 0 revokes, rank 1 is the target, and the last rank the origin. With `control` the old window
// is freed first.
int main(int argc, char** argv) {
  int rank, size, provided, spoiled = 0;
  long cells = 0;
  MPI_Datatype column;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &provided);
  argument_count = argc, arguments = argv;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Type_vector(kRows, 1, kColumns, MPI_DOUBLE, &column);
  MPI_Type_commit(&column);
  for (int i = 0; i < kRows; i++) ones[i] = 1;
  const int origin = size - 1, target = 1;
  for (int round = 0; round < kRounds; round++) {
    MPI_Win win = expose(), fresh = MPI_WIN_NULL;
    int error = MPI_Win_fence(0, win), saved = MPI_SUCCESS;
    if (rank == 0) usleep(60000), MPIX_Win_revoke(win);
    for (int i = 0; rank == origin && i < kColumns && error == MPI_SUCCESS; i++) {
      error = MPI_Put(ones, kRows, MPI_DOUBLE, target, i, 1, column, win);
    }
    int done = MPI_Win_fence(MPI_MODE_NOSUCCEED, win) == MPI_SUCCESS;
    MPIX_Comm_agree(MPI_COMM_WORLD, &done);
    if (has("control")) MPI_Win_free(&win);
    if (!has("store")) fresh = expose();
    if (rank == target) {
      if (has("store")) {
        memset(grid, 0, kColumns * sizeof *grid);
      } else {
        MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, fresh);
        MPI_Put(zeros, kColumns, MPI_DOUBLE, target, 0, kColumns, MPI_DOUBLE, fresh);
        saved = MPI_Win_unlock(target, fresh);
      }
      usleep(100000);
      const long before = cells;
      for (int i = 0; saved == MPI_SUCCESS && i < kColumns; i++)
        cells += ((volatile double*)grid)[i] != 0;
      spoiled += cells != before;
    }
    MPI_Barrier(MPI_COMM_WORLD);
    if (fresh != MPI_WIN_NULL) MPI_Win_free(&fresh);
    if (win != MPI_WIN_NULL) MPI_Win_free(&win);
  }
  if (rank == target)
    printf("RESULT name=revoked_refill ok=%d rounds=%d spoiled=%d cells=%ld\n", spoiled == 0,
           kRounds, spoiled, cells);
  MPI_Finalize();
  return spoiled != 0;
}
