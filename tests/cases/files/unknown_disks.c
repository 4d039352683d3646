// mpiexec -n 2 --machines 2. Each rank has its own copy of a file, in a folder that it may not
// write, on a file system that is not known to be local. An open to write must fail. With "shared"
// there is one file, whose locks the ranks do not see of each other, and the open must succeed.
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <stdarg.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <unistd.h>

enum { kZfs = 0x2fc12fc1 };

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
int fstatfs(int file, struct statfs* system) {
  const int result = (int)syscall(SYS_fstatfs, file, system);
  system->f_type = kZfs;
  return result;
}

int fcntl(int file, int command, ...) {
  va_list rest;
  va_start(rest, command);
  struct flock* lock = va_arg(rest, struct flock*);
  va_end(rest);
  const int result = (int)syscall(SYS_fcntl, file, command, lock);
  if (command == F_OFD_GETLK) lock->l_type = F_UNLCK;
  return result;
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

int main(int argc, char** argv) {
  const int shared = strcmp(argv[argc - 1], "shared") == 0;
  const struct timespec alike[2] = {{1000000000, 0}, {1000000000, 0}};
  int rank, error;
  char folder[32], name[48];
  MPI_File file;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  snprintf(folder, sizeof folder, "disk-%d", shared ? 0 : rank);
  snprintf(name, sizeof name, "%s/field", folder);
  if (rank == 0 || !shared) {
    if (mkdir(folder, 0700) || close(creat(name, 0600)) || utimensat(AT_FDCWD, name, alike, 0) ||
        chmod(folder, 0500)) {
      MPI_Abort(MPI_COMM_WORLD, 2);
    }
  }
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Error_class(MPI_File_open(MPI_COMM_WORLD, name, MPI_MODE_RDWR, MPI_INFO_NULL, &file), &error);
  if (!error) MPI_File_close(&file);
  chmod(folder, 0700);
  const int ok = error == (shared ? MPI_SUCCESS : MPI_ERR_NOT_SAME);
  printf("RESULT name=unknown_disks ok=%d error=%d\n", ok, error);
  MPI_Finalize();
  return !ok;
}
