// mpiexec -n 2. Rank 0 dies in MPI_File_open, just after it has made the shared pointer's hidden
// file. That must be gone once rank 1's call has returned. With "remover" it dies just before it
// removes that file, and after that return.
#include <fcntl.h>
#include <glob.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static int dies_later;

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
int unlink(const char* path) {
  if (dies_later && strstr(path, "/.pointer-")) {
    while (access("returned", F_OK) != 0) usleep(1000);
    raise(SIGKILL);
  }
  return unlinkat(AT_FDCWD, path, 0);
}

int open(const char* path, int flags, ...) {
  const int fd = openat(AT_FDCWD, path, flags, 0600);
  if (!dies_later && (flags & O_CREAT) && strstr(path, "/.pointer-")) raise(SIGKILL);
  return fd;
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

int main(int argc, char** argv) {
  int rank;
  MPI_File file;
  glob_t found;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  dies_later = argc > 1 && rank == 0;
  const int error =
      MPI_File_open(MPI_COMM_WORLD, "field", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  fclose(fopen("returned", "w"));
  if (error == MPI_SUCCESS) MPI_Recv(0, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  const int is_gone = glob(".pointer-*", 0, NULL, &found) == GLOB_NOMATCH;
  printf("RESULT name=left_pointer ok=%d error=%d gone=%d\n", (error || argc > 1) && is_gone, error,
         is_gone);
  return MPI_Finalize();
}
