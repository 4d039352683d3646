// mpiexec -n 2. A collective read of a file whose st_size is 0 (a device, /proc) succeeds and reads
// nothing. `control` reads independently.
#include <mpi.h>
#include <stdio.h>
#include <string.h>

int main(int argc, char** argv) {
  const int control = argc > 1 && !strcmp(argv[1], "control");
  int me, count = -1, value = 7;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_File file;
  MPI_Status status;
  MPI_File_open(MPI_COMM_WORLD, "/dev/zero", MPI_MODE_RDONLY, MPI_INFO_NULL, &file);
  const int code = (control ? MPI_File_read_at : MPI_File_read_at_all)(file, 4 * me, &value, 1,
                                                                       MPI_INT, &status);
  MPI_Get_count(&status, MPI_INT, &count);
  const int ok = code != MPI_SUCCESS || (count == 1 && value == 0);
  if (me == 0) printf("RESULT name=device_read_all ok=%d code=%d count=%d\n", ok, code, count);
  MPI_File_close(&file);
  MPI_Finalize();
  return !ok;
}
