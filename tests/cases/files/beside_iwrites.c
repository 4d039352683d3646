// mpiexec -n 2. Under locks, the ranks begin two nonblocking collective writes. Blocking calls of
// rank 0's then need bytes in the span of each, and must end although rank 1 tests only now and
// then.
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static MPI_Request requests[2];

static void mark(const char* name) { fclose(fopen(name, "w")); }
static void await(const char* name) {
  while (access(name, F_OK) != 0) usleep(1000);
}

static int test(void) {
  int done;
  MPI_Testall(2, requests, &done, MPI_STATUSES_IGNORE);
  return done;
}

int main(int argc, char** argv) {
  int rank, error = 0, tests = 0, *base;
  char found[9] = {0};
  MPI_Win win;
  MPI_File file;
  MPI_Datatype cell;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_File_open(MPI_COMM_WORLD, "fields", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_Type_create_resized(MPI_CHAR, 0, 2, &cell), MPI_Type_commit(&cell);
  MPI_File_set_view(file, rank, MPI_CHAR, cell, "native", MPI_INFO_NULL);
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, rank, 0, win);
  if (rank == 0) await("begun");
  error |= MPI_File_iwrite_at_all(file, 0, "a", rank == 0, MPI_CHAR, &requests[0]);
  error |=
      MPI_File_iwrite_at_all(file, 1, rank ? "111" : "000", rank ? 3 : 1, MPI_CHAR, &requests[1]);
  if (rank == 0) {
    test();
    error |= MPI_File_write_at(file, 0, "a", 1, MPI_CHAR, MPI_STATUS_IGNORE);
    mark("first"), await("second");
    error |= MPI_File_write_at(file, 2, "00", 2, MPI_CHAR, MPI_STATUS_IGNORE);
  } else {
    mark("begun"), await("first"), test(), mark("second");
    do usleep(100000);
    while (++tests < 200 && !test());
  }
  error |= MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
  MPI_Win_unlock(rank, win);
  error |= MPI_File_close(&file);
  const int ok = !error && tests < 200 && read(open("fields", O_RDONLY), found, 8) == 8 &&
                 memcmp(found,
                        "a\0"
                        "010101",
                        8) == 0;
  printf("RESULT name=beside_iwrites ok=%d tests=%d\n", ok, tests);
  MPI_Win_free(&win);
  return MPI_Finalize();
}
