// mpiexec -n 3 --machines 3. Under MPI_Win_lock_all, the ranks begin nonblocking collective writes
// in atomic mode, and a read of the same bytes after each. They test now and then, and unlock
// before they wait. All must end, and every write must land.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { kRounds = 40, kFields = 8, kCells = 50 };

static char written[kFields][kCells], found[kFields][kCells];

static int play(MPI_File file, MPI_Win win, int rank) {
  MPI_Request requests[2 * kFields];
  MPI_Win_lock_all(0, win);
  for (int field = 0, begun = 0, done; field < kFields; ++field) {
    MPI_File_iwrite_at_all(file, field * kCells, written[field], kCells, MPI_CHAR,
                           &requests[begun++]);
    MPI_File_iread_at_all(file, field * kCells, found[field], kCells, MPI_CHAR, &requests[begun++]);
    if (rand() % (9 + rank) == 0)
      MPI_Testall(begun, requests, &done, MPI_STATUSES_IGNORE), usleep(300);
  }
  MPI_Win_unlock_all(win);
  MPI_Waitall(2 * kFields, requests, MPI_STATUSES_IGNORE);
  MPI_File_read_at_all(file, 0, found, sizeof found, MPI_CHAR, MPI_STATUS_IGNORE);
  return memcmp(found, written, sizeof found) == 0;
}

int main(int argc, char** argv) {
  int rank, ok = 1, *base;
  MPI_Win win;
  MPI_File file;
  MPI_Datatype cell;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  MPI_File_open(MPI_COMM_WORLD, "fields", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_Type_create_resized(MPI_CHAR, 0, 3, &cell), MPI_Type_commit(&cell);
  MPI_File_set_view(file, rank, MPI_CHAR, cell, "native", MPI_INFO_NULL);
  MPI_File_set_atomicity(file, 1);
  for (int round = 1; round <= kRounds; ++round) {
    memset(written, round, sizeof written);
    ok &= play(file, win, rank);
  }
  printf("RESULT name=ireads_beside_iwrites ok=%d\n", ok);
  MPI_File_close(&file);
  MPI_Win_free(&win);
  return MPI_Finalize();
}
