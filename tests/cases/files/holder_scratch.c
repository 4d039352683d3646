// mpiexec -n 3. Only rank 1 holds a lock, and it is killed during the close of an
// MPI_MODE_DELETE_ON_CLOSE file, when rank 0 first looks at its name. The file must be gone.
// "control" takes no lock.
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>
static int victim;
static void strike(const char* path) {
  if (victim && strstr(path, "scratch.dat")) kill(victim, SIGKILL), victim = 0, usleep(300000);
}
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
int lstat(const char* path, struct stat* s) {
  return strike(path), fstatat(AT_FDCWD, path, s, AT_SYMLINK_NOFOLLOW);
}
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
int unlink(const char* path) { return strike(path), unlinkat(AT_FDCWD, path, 0); }
int main(int argc, char** argv) {
  int rank, *base, pid = getpid();
  MPI_Win win;
  MPI_File file;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Bcast(&pid, 1, MPI_INT, 1, MPI_COMM_WORLD);
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  if (argc < 2 && rank == 1) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 2, 0, win), MPI_Win_flush(2, win);
  MPI_File_open(MPI_COMM_WORLD, "scratch.dat",
                MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE, MPI_INFO_NULL, &file);
  if (rank == 0) victim = pid;
  MPI_File_close(&file);
  MPI_Barrier(MPI_COMM_WORLD);  // every survivor is told of the death
  const int ok = rank != 0 || unlinkat(AT_FDCWD, "scratch.dat", 0) != 0;
  if (rank == 0) printf("RESULT name=holder_scratch ok=%d\n", ok);
  MPI_Finalize();
  return !ok;
}
