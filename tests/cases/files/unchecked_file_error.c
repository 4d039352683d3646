// A write to a full device fails, and the program does not look at the code. Nothing is printed,
// the close succeeds, and the job exits 0 without its output.
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char** argv) {
  const int control = argc > 1 && !strcmp(argv[1], "control");
  MPI_Init(&argc, &argv);
  FILE* said = tmpfile();
  dup2(fileno(said), 2);
  MPI_File file;
  if (MPI_File_open(MPI_COMM_WORLD, control ? "/dev/null" : "/dev/full", MPI_MODE_WRONLY,
                    MPI_INFO_NULL, &file))
    return 2;
  const int wrote = MPI_File_write_all(file, "data", 4, MPI_CHAR, MPI_STATUS_IGNORE);
  const int closed = MPI_File_close(&file);
  const int ok = wrote == MPI_SUCCESS || closed != MPI_SUCCESS || lseek(2, 0, SEEK_END) > 0;
  printf("RESULT name=unchecked_file_error ok=%d\n", ok);
  MPI_Finalize();
  return !ok;
}
