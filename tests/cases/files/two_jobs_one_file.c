// The program of two_jobs_one_file.sh. It writes one atomic record: with "first", at 0, and is
// stopped inside its file lock; otherwise at 4096.
#include <mpi.h>
#include <stdio.h>
#include <string.h>

#include "stop_in_write.h"

int main(int argc, char** argv) {
  const int first = strcmp(argv[argc - 1], "first") == 0;
  MPI_File file;
  MPI_Init(&argc, &argv);
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  MPI_File_open(MPI_COMM_WORLD, "records", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_File_set_atomicity(file, 1);
  if (first) printf("%d\n", getpid()), fflush(stdout);
  stop_in_next_write = first;
  MPI_File_write_at(file, first ? 0 : 4096, &first, 1, MPI_INT, MPI_STATUS_IGNORE);
  MPI_File_close(&file);
  return MPI_Finalize();
}
