// mpiexec -n 3. In most rounds each rank holds a lock during nonblocking collective writes, whose
// ranks' bytes alternate. Two are under way at once, and each rank writes between them by itself
// before it waits. Every call must succeed, whatever the window's handler, and every byte must
// land.
#include <mpi.h>
#include <stdio.h>
#include <string.h>

enum { kRows = 4, kRounds = 50 };
static int rank;

static int write_together(MPI_File file, MPI_File again, MPI_Win win, int locks, char value) {
  MPI_Request requests[2];
  char mine[kRows], found[3 * kRows];
  int done, error = 0;
  memset(mine, value, kRows);
  if (locks) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, (rank + 1) % 3, 0, win);
  for (int i = 0; i < 2; ++i) {
    error |= MPI_File_iwrite_at_all(file, 2L * i * kRows, mine, kRows, MPI_CHAR, &requests[i]);
  }
  for (int i = 0; i < value % 7; ++i) {
    MPI_Barrier(MPI_COMM_WORLD);
    error |= MPI_Testall(2, requests, &done, MPI_STATUSES_IGNORE);
  }
  error |=
      MPI_File_write_at(value % 2 ? file : again, kRows, mine, kRows, MPI_CHAR, MPI_STATUS_IGNORE);
  MPI_Offset size;
  error |= MPI_File_get_size(again, &size);
  error |= MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
  if (locks) MPI_Win_unlock((rank + 1) % 3, win);
  error |= MPI_File_read_at(file, 0, found, 3 * kRows, MPI_CHAR, MPI_STATUS_IGNORE);
  for (int i = 0; i < 3 * kRows; ++i) error |= found[i] != value;
  return error;
}

static MPI_File open_column(void) {
  MPI_File file;
  MPI_Datatype column;
  MPI_Type_create_resized(MPI_CHAR, 0, 3, &column), MPI_Type_commit(&column);
  MPI_File_open(MPI_COMM_WORLD, "field", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_File_set_view(file, rank, MPI_CHAR, column, "native", MPI_INFO_NULL);
  MPI_Type_free(&column);
  return file;
}

int main(int argc, char** argv) {
  int *base, level, failed = 0;
  MPI_Win win;
  MPI_Init_thread(&argc, &argv, argc > 1 ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_File file = open_column(), again = open_column();
  for (int round = 1; round <= kRounds; ++round) {
    if (round == 2) MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
    if (round == kRounds / 2) MPI_File_set_atomicity(file, 1), MPI_File_set_atomicity(again, 1);
    const int locks = round % 5 != 0;
    failed += write_together(file, again, win, locks, (char)round) != 0;
  }
  printf("RESULT name=guarded_iwrite ok=%d failed=%d\n", failed == 0, failed);
  MPI_File_close(&file), MPI_File_close(&again);
  MPI_Win_free(&win);
  MPI_Finalize();
  return failed != 0;
}
