// Many nonblocking collective writes to one file must end while the ranks have a window's lock.
// "exclusive": each has such a one. "overlapping": all ranks write the same bytes. "control":
// none.
#include <mpi.h>
#include <stdio.h>
#include <string.h>

enum { kFields = 256, kCount = 100 };

int main(int argc, char** argv) {
  const char* how = argv[argc - 1];
  const int is_exclusive = !strcmp(how, "exclusive"), overlaps = !strcmp(how, "overlapping");
  const int is_shared = !is_exclusive && strcmp(how, "control");
  static int fields[kFields][kCount], found[kFields][kCount];
  int rank;
  void* base;
  MPI_Win win;
  MPI_File file;
  MPI_Request requests[kFields];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(8, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  MPI_File_open(MPI_COMM_WORLD, "fields", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  if (is_shared) MPI_Win_lock_all(0, win);
  if (is_exclusive) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 3 - rank, 0, win);
  const MPI_Offset start = overlaps ? 0 : rank * sizeof fields;
  for (int field = 0; field < kFields; ++field) {
    const MPI_Offset place = start + field * sizeof *fields;
    for (int i = 0; i < kCount; ++i) fields[field][i] = place + i + 1;
    MPI_File_iwrite_at_all(file, place, fields[field], kCount, MPI_INT, &requests[field]);
  }
  MPI_Wait(&requests[kFields - 1], MPI_STATUS_IGNORE);
  MPI_Waitall(kFields, requests, MPI_STATUSES_IGNORE);
  if (is_shared) MPI_Win_unlock_all(win);
  if (is_exclusive) MPI_Win_unlock(3 - rank, win);
  MPI_File_read_at(file, start, found, kFields * kCount, MPI_INT, MPI_STATUS_IGNORE);
  printf("RESULT name=rival_iwrites ok=%d\n", !memcmp(found, fields, sizeof fields));
  MPI_File_close(&file);
  MPI_Win_free(&win);
  return MPI_Finalize();
}
