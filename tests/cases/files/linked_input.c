// An input file in a read-only folder is linked into the run's own folder, and read in rank order.
// Run it as an ordinary user. `control` leaves the folder writable. `device` also writes in rank
// order to a link to /dev/null.
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static int write_to_device(int rank) {
  if (rank == 0 && symlink("/dev/null", "log") != 0) MPI_Abort(MPI_COMM_WORLD, 2);
  MPI_File file;
  int code = MPI_File_open(MPI_COMM_WORLD, "log", MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
  if (code != MPI_SUCCESS) return code;
  code = MPI_File_write_ordered(file, &rank, 1, MPI_INT, MPI_STATUS_IGNORE);
  MPI_File_close(&file);
  if (rank == 0) unlink("log");
  return code;
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  const int control = argc > 1 && strcmp(argv[1], "control") == 0;
  int rank, value = -1, records[64];
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0) {
    for (int i = 0; i < 64; ++i) records[i] = 100 + i;
    mkdir("archive", 0755);
    FILE* out = fopen("archive/forcing", "w");
    fwrite(records, sizeof records, 1, out);
    fclose(out);
    if (!control) chmod("archive", 0555);
    if (symlink("archive/forcing", "forcing") != 0) MPI_Abort(MPI_COMM_WORLD, 2);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_File file;
  int code = MPI_File_open(MPI_COMM_WORLD, "forcing", MPI_MODE_RDONLY, MPI_INFO_NULL, &file);
  if (code == MPI_SUCCESS) {
    code = MPI_File_read_ordered(file, &value, 1, MPI_INT, MPI_STATUS_IGNORE);
    MPI_File_close(&file);
  }
  if (code == MPI_SUCCESS && argc > 1 && strcmp(argv[1], "device") == 0)
    code = write_to_device(rank);
  char text[MPI_MAX_ERROR_STRING];
  int length, ok = code == MPI_SUCCESS && value == 100 + rank;
  MPI_Error_string(code, text, &length);
  MPI_Allreduce(MPI_IN_PLACE, &ok, 1, MPI_INT, MPI_LAND, MPI_COMM_WORLD);
  if (rank == 0) {
    chmod("archive", 0755);
    unlink("forcing"), unlink("archive/forcing"), rmdir("archive");
    printf("RESULT name=linked_input ok=%d value=%d (%s)\n", ok, value, text);
  }
  MPI_Finalize();
  return !ok;
}
