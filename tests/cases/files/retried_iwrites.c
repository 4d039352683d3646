// Two nonblocking collective writes are under way when the disk fills, and both fail. The file
// pointer goes back over only one of them. So when the program has made room and repeats both, they
// succeed in the wrong places. A limit on the file's size stands in for the disk. The control waits
// for each write before it starts the next.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/resource.h>

enum { kCells = 1000, kFields = 2 };
static double fields[kFields][kCells];

static int write_fields(MPI_File file, int one_by_one) {
  MPI_Request requests[kFields];
  int failed = 0;
  for (int i = 0; i < kFields; ++i) {
    MPI_File_iwrite_all(file, fields[i], kCells, MPI_DOUBLE, &requests[i]);
    if (one_by_one) failed += MPI_Wait(&requests[i], MPI_STATUS_IGNORE) != MPI_SUCCESS;
  }
  for (int i = 0; i < kFields; ++i)
    failed += MPI_Wait(&requests[i], MPI_STATUS_IGNORE) != MPI_SUCCESS;
  return failed;
}

int main(int argc, char** argv) {
  const int control = argc > 1 && strcmp(argv[argc - 1], "control") == 0;
  int rank, size;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  for (int i = 0; i < kFields; ++i) {
    for (int cell = 0; cell < kCells; ++cell) fields[i][cell] = 1 + i;
  }

  MPI_Datatype part;
  MPI_File file;
  MPI_Type_create_subarray(1, (int[]){size * kCells}, (int[]){kCells}, (int[]){rank * kCells},
                           MPI_ORDER_C, MPI_DOUBLE, &part);
  MPI_Type_commit(&part);
  MPI_File_open(MPI_COMM_WORLD, "history.dat",
                MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE, MPI_INFO_NULL, &file);
  MPI_File_set_view(file, 0, MPI_DOUBLE, part, "native", MPI_INFO_NULL);
  int others_failed = write_fields(file, control);

  struct rlimit roomy, full;
  getrlimit(RLIMIT_FSIZE, &roomy);
  full = (struct rlimit){size * sizeof fields, roomy.rlim_max};
  signal(SIGXFSZ, SIG_IGN);
  MPI_Offset before, after;
  MPI_File_get_position(file, &before);
  setrlimit(RLIMIT_FSIZE, &full);
  const int failed = write_fields(file, control);
  setrlimit(RLIMIT_FSIZE, &roomy);
  MPI_File_get_position(file, &after);
  others_failed += write_fields(file, control) + (MPI_File_sync(file) != MPI_SUCCESS);

  static double got[kFields][kCells];
  MPI_File_read_at_all(file, before, got, kFields * kCells, MPI_DOUBLE, MPI_STATUS_IGNORE);
  const int ok =
      failed == kFields && others_failed == 0 && memcmp((char*)got, (char*)fields, sizeof got) == 0;
  printf(
      "RESULT name=retried_iwrites ok=%d failed=%d others_failed=%d pointer_before=%lld after=%lld "
      "fields=%g,%g\n",
      ok, failed, others_failed, (long long)before, (long long)after, got[0][0], got[1][0]);
  MPI_File_close(&file);
  MPI_Finalize();
  return !ok;
}
