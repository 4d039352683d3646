// In atomic mode, the other ranks reread a 4 MB table until rank 0 has updated it, ten times over.
// Each update must get through within 2 s. With `control` the readers rest between reads.
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { kInts = 1000000, kUpdates = 10, kLimit = 12 };
static int table[kInts];

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  const int control = argc > 1 && strcmp(argv[1], "control") == 0;
  int rank, ok = 1;
  MPI_File file;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  MPI_File_open(MPI_COMM_WORLD, "table", MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE,
                MPI_INFO_NULL, &file);
  MPI_File_set_atomicity(file, 1);
  if (rank == 0) MPI_File_write_at(file, 0, table, kInts, MPI_INT, MPI_STATUS_IGNORE);
  MPI_Barrier(MPI_COMM_WORLD);
  const double start = MPI_Wtime();
  if (rank == 0) {
    double longest = 0;
    for (int update = 1; update <= kUpdates; ++update) {
      usleep(20000);
      const double before = MPI_Wtime();
      MPI_File_write_at(file, 0, &update, 1, MPI_INT, MPI_STATUS_IGNORE);
      if (MPI_Wtime() - before > longest) longest = MPI_Wtime() - before;
    }
    ok = longest < 2;
    printf("RESULT name=starved_writer ok=%d longest=%.2f total=%.2f\n", ok, longest,
           MPI_Wtime() - start);
  }
  while (rank != 0 && table[0] != kUpdates && MPI_Wtime() - start < kLimit) {
    MPI_File_read_at(file, 0, table, kInts, MPI_INT, MPI_STATUS_IGNORE);
    if (control) usleep(5000);
  }
  MPI_File_close(&file);
  MPI_Finalize();
  return !ok;
}
