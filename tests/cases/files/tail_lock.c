// mpiexec -n 1. The program holds lockf(F_LOCK, 0) from the end of a log, or with "control" from
// byte 0. Under a window's lock, each change to the file must be refused, and a read must succeed.
// A write must succeed without the window's lock, and without the program's.
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static char name[] = "tail_lock.XXXXXX";

static void hung(int signal) {
  static const char line[] = "RESULT name=tail_lock ok=0 hung=1\n";
  unlink(name);
  _exit(write(1, line, sizeof line - 1) && signal);
}

static int is_refused(int error) { return alarm(10), error == MPI_ERR_FILE_IN_USE; }

static int write_header(MPI_File file) {
  return MPI_File_write_at(file, 0, "head", 4, MPI_CHAR, MPI_STATUS_IGNORE);
}

int main(int argc, char** argv) {
  const int control = argc > 1 && !strcmp(argv[1], "control");
  int records = 1, *base;
  struct stat about;
  MPI_Win window;
  MPI_File file;
  MPI_Init(&argc, &argv);
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &window);
  const int fd = mkstemp(name);
  MPI_File_open(MPI_COMM_SELF, name, MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  lseek(fd, control ? 0 : 4096, SEEK_SET);
  if (lockf(fd, F_LOCK, 0) != 0) return 2;
  signal(SIGALRM, hung);
  alarm(10);  // and again after each refusal
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window);
  int ok = is_refused(write_header(file)) && is_refused(MPI_File_set_size(file, 8)) &&
           is_refused(MPI_File_delete(name, MPI_INFO_NULL)) &&
           !MPI_File_read_at(file, 0, &records, 1, MPI_INT, MPI_STATUS_IGNORE) &&
           !stat(name, &about) && about.st_size == 0;
  MPI_Win_unlock(0, window);
  ok &= !write_header(file) && !lockf(fd, F_ULOCK, 0);
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window);
  ok &= !write_header(file);
  MPI_Win_unlock(0, window);
  alarm(0);
  printf("RESULT name=tail_lock ok=%d\n", ok);
  MPI_File_close(&file);
  unlink(name);
  MPI_Win_free(&window);
  MPI_Finalize();
  return !ok;
}
