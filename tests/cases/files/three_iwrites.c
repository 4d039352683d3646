// mpiexec -n 2. Under MPI_Win_lock_all, each rank appends rows to its column of a table by several
// nonblocking collective writes. The pieces differ in length, so one rank's first call overlaps the
// span of the other's third. All must end. With "ofd" they are equal, beside a lock of the
// program's.
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>

enum { kRounds = 200, kCalls = 6, kMostRows = 24 };

int main(int argc, char** argv) {
  char written[kCalls * kMostRows], found[sizeof written];
  int rank, ok = 1, *base;
  MPI_Win halo;
  MPI_File file;
  MPI_Datatype cell;
  MPI_Request requests[kCalls];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  MPI_File_open(MPI_COMM_WORLD, "table", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_Type_create_resized(MPI_CHAR, 0, 2, &cell), MPI_Type_commit(&cell);
  MPI_File_set_view(file, rank, MPI_CHAR, cell, "native", MPI_INFO_NULL);
  const struct flock lock = {.l_type = F_WRLCK, .l_start = 4, .l_len = 1};
  if (argc > 1 && rank == 0) ok = fcntl(open("table", O_RDWR), F_OFD_SETLK, &lock) == 0;
  const int rows = argc > 1 || rank == 1 ? kMostRows : kMostRows / 3;
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &halo);
  MPI_Win_lock_all(0, halo);
  for (int round = 1; round <= kRounds; ++round) {
    memset(written, round, sizeof written);
    for (int call = 0; call < kCalls; ++call)
      MPI_File_iwrite_at_all(file, call * rows, written, rows, MPI_CHAR, &requests[call]);
    MPI_Waitall(kCalls, requests, MPI_STATUSES_IGNORE);
    MPI_File_read_at_all(file, 0, found, kCalls * rows, MPI_CHAR, MPI_STATUS_IGNORE);
    ok &= memcmp(found, written, kCalls * rows) == 0;
  }
  MPI_Win_unlock_all(halo);
  printf("RESULT name=three_iwrites ok=%d\n", ok);
  MPI_File_close(&file);
  MPI_Win_free(&halo);
  return MPI_Finalize();
}
