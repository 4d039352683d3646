// MPI_File_set_view(..., "NATIVE"), with no look at return codes. "control" spells it "native".
#include <mpi.h>
#include <stdio.h>
int main(int argc, char** argv) {
  const char* mode = argc > 1 ? argv[1] : "";
  int rank, size, ok = 1;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_File file;
  MPI_File_open(MPI_COMM_WORLD, "view_refused.dat",
                MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE, MPI_INFO_NULL, &file);
  int mine = 100 + rank, all[64] = {0};
  MPI_File_set_view(file, 4 * rank, MPI_INT, MPI_INT, *mode ? "native" : "NATIVE", MPI_INFO_NULL);
  int wrote = MPI_File_write_all(file, &mine, 1, MPI_INT, MPI_STATUS_IGNORE);
  int synced = MPI_File_sync(file);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) {
    size_t n = fread(all, 4, size, fopen("view_refused.dat", "r"));
    for (int i = 0; i < size; ++i) ok &= all[i] == 100 + i;
    printf("write %d, sync %d; the file has %zu of %d records\n", wrote, synced, n, size);
  }
  MPI_File_close(&file);
  if (rank == 0) printf("RESULT name=view_refused ok=%d\n", ok);
  MPI_Finalize();
  return !ok;
}
