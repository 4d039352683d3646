// Keeps 700 files open under the usual soft limit of 1,024 descriptors. `control` keeps 400.
#include <mpi.h>
#include <stdio.h>
#include <string.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  const int wanted = argc > 1 && strcmp(argv[1], "control") == 0 ? 400 : 700;
  const int mode = MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE;
  static MPI_File files[700];
  int rank, opened = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (char name[32]; opened < wanted; ++opened) {
    snprintf(name, sizeof name, "station.%d", opened);
    if (MPI_File_open(MPI_COMM_WORLD, name, mode, MPI_INFO_NULL, &files[opened])) break;
  }
  for (int i = 0; i < opened; ++i) MPI_File_close(&files[i]);
  if (rank == 0) printf("RESULT name=many_files ok=%d opened=%d\n", opened == wanted, opened);
  MPI_Finalize();
  return opened != wanted;
}
