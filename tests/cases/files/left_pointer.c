// mpiexec -n 2. Rank 0 dies in MPI_File_open, just after it has made the shared pointer's hidden
// file. That must be gone once rank 1's call has returned.
#include <fcntl.h>
#include <glob.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
int open(const char* path, int flags, ...) {
  const int fd = openat(AT_FDCWD, path, flags, 0600);
  if ((flags & O_CREAT) && strstr(path, "/.pointer-")) raise(SIGKILL);
  return fd;
}

int main(int argc, char** argv) {
  MPI_File file;
  glob_t found;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  const int error =
      MPI_File_open(MPI_COMM_WORLD, "field", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  const int is_gone = glob(".pointer-*", 0, NULL, &found) == GLOB_NOMATCH;
  printf("RESULT name=left_pointer ok=%d error=%d gone=%d\n", error && is_gone, error, is_gone);
  return MPI_Finalize();
}
