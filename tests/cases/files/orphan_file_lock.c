// A rank that has forked a helper is killed inside a write in atomic mode. The helper's copy of the
// descriptor keeps the dead rank's file lock, so a survivor's independent write waits for as long
// as the helper lives.
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <unistd.h>

static char name[64];
static void die_once_writing_has_begun(int number) {
  struct stat file;
  if (stat(name, &file) == 0 && file.st_size > 0) raise(SIGKILL);
}

int main(int argc, char** argv) {
  const int control = argc > 1 && !strcmp(argv[1], "control");
  int me, id = getpid();
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Bcast(&id, 1, MPI_INT, 0, MPI_COMM_WORLD);
  sprintf(name, "orphan_file_lock.%d", id);
  MPI_File file;
  if (MPI_File_open(MPI_COMM_WORLD, name, MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file))
    return 2;
  MPI_Datatype row, rows;
  MPI_Type_contiguous(4096, MPI_BYTE, &row);
  MPI_Type_create_resized(row, 0, 8192, &rows);
  MPI_Type_commit(&rows);
  MPI_File_set_view(file, 4096 * me, MPI_BYTE, rows, "native", MPI_INFO_NULL);
  MPI_File_set_atomicity(file, 1);
  char* data = calloc(1, 32 << 20);
  if (me == 1) {
    if (!control && fork() == 0)
      sleep(20), _exit(0);  // such as a worker of Python's multiprocessing
    signal(SIGALRM, die_once_writing_has_begun);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 500}, {0, 500}}, NULL);
    for (;;) MPI_File_write_at(file, 0, data, 32 << 20, MPI_BYTE, MPI_STATUS_IGNORE);
  }
  MPI_Recv(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);  // fails once rank 1 is dead
  const double start = MPI_Wtime();
  const int code = MPI_File_write_at(file, 0, data, 1 << 20, MPI_BYTE, MPI_STATUS_IGNORE);
  const double waited = MPI_Wtime() - start;
  MPI_File_close(&file);
  unlink(name);
  const int ok = code == MPI_SUCCESS && waited < 8;
  printf("RESULT name=orphan_file_lock ok=%d waited=%.1f\n", ok, waited);
  MPI_Finalize();
  return !ok;
}
