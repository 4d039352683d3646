// mpiexec -n 1. The program holds lockf(F_LOCK, 0) from the end of a log, and rewrites the header
// under a window's lock: the write never returns. `control` locks from byte 0.
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static char name[] = "tail_lock.XXXXXX";

static void hung(int signal) {
  static const char line[] = "RESULT name=tail_lock ok=0 hung=1\n";
  unlink(name);
  _exit(write(1, line, sizeof line - 1) && signal);
}

int main(int argc, char** argv) {
  const int control = argc > 1 && !strcmp(argv[1], "control");
  int records = 1, *base;
  MPI_Win window;
  MPI_File file;
  MPI_Init(&argc, &argv);
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &window);
  const int fd = mkstemp(name);
  MPI_File_open(MPI_COMM_SELF, name, MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  lseek(fd, control ? 0 : 4096, SEEK_SET);
  if (lockf(fd, F_LOCK, 0) != 0) return 2;
  signal(SIGALRM, hung);
  alarm(10);
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window);
  const int code = MPI_File_write_at(file, 0, &records, 1, MPI_INT, MPI_STATUS_IGNORE);
  MPI_Win_unlock(0, window);
  alarm(0);
  printf("RESULT name=tail_lock ok=%d\n", code == MPI_SUCCESS);
  MPI_File_close(&file);
  unlink(name);
  MPI_Win_free(&window);
  MPI_Finalize();
  return code != MPI_SUCCESS;
}
