// mpiexec -n 4. Rank 0 dies in MPI_File_close, just before it deletes a file that has
// MPI_MODE_DELETE_ON_CLOSE, and then rank 1 does. The file must be gone when the others return.
// With "locked", rank 3 holds a window's lock meanwhile.
#include <fcntl.h>
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static int rank;

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
int unlink(const char* path) {
  if (rank < 2 && strstr(path, "scratch.dat")) raise(SIGKILL);
  return unlinkat(AT_FDCWD, path, 0);
}

int main(int argc, char** argv) {
  int* base;
  MPI_File file;
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_File_open(MPI_COMM_WORLD, "scratch.dat",
                MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE, MPI_INFO_NULL, &file);
  const int locks = argc > 1 && rank == 3;
  if (locks) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 3, 0, win);
  const int ok = MPI_File_close(&file) == MPIX_ERR_PROC_FAILED && access("scratch.dat", F_OK) != 0;
  if (locks) MPI_Win_unlock(3, win);
  printf("RESULT name=deleter_dies ok=%d\n", ok);
  return MPI_Finalize();
}
