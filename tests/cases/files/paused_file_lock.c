// A rank is paused for 15 s inside a write in atomic mode. Another rank's independent write, to
// other bytes of the file, waits for the whole pause: nothing bounds the wait, or gives an error.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

int main(int argc, char** argv) {
  const int control = argc > 1 && !strcmp(argv[1], "control");
  int me, sleeper = getpid(), ok = 1;
  char name[64], *data = calloc(1, 64 << 20);
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Bcast(&sleeper, 1, MPI_INT, 1, MPI_COMM_WORLD);
  sprintf(name, "paused_file_lock.%d", sleeper);
  MPI_File file;
  MPI_File_open(MPI_COMM_WORLD, name, MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE,
                MPI_INFO_NULL, &file);
  MPI_Datatype row, rows;
  MPI_Type_contiguous(4096, MPI_BYTE, &row);
  MPI_Type_create_resized(row, 0, 8192, &rows);
  MPI_Type_commit(&rows);
  MPI_File_set_view(file, 4096 * me, MPI_BYTE, rows, "native", MPI_INFO_NULL);
  MPI_File_set_atomicity(file, 1);
  if (me == 1) MPI_File_write_at(file, 0, data, 64 << 20, MPI_BYTE, MPI_STATUS_IGNORE);
  if (me == 0) {
    for (struct stat status = {0}; status.st_size == 0;) stat(name, &status);
    if (!control) {
      kill(sleeper, SIGSTOP);
      if (fork() == 0) sleep(15), kill(sleeper, SIGCONT), _exit(0);
    }
    const double start = MPI_Wtime();
    MPI_File_write_at(file, 4096, data, 4096, MPI_BYTE, MPI_STATUS_IGNORE);
    const double waited = MPI_Wtime() - start;
    printf("RESULT name=paused_file_lock ok=%d waited=%.1f\n", ok = waited < 8, waited);
  }
  MPI_File_close(&file);
  MPI_Finalize();
  return !ok;
}
