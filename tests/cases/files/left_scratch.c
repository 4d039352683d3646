// mpiexec -n 3. Every rank has a shared lock. Rank 1 is killed during the close of a file with
// MPI_MODE_DELETE_ON_CLOSE, when rank 0 is about to delete it. The file must be gone.
// With "lost" it must stay, since rank 2 also had an exclusive lock on rank 1.
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static int victim;

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
int lstat(const char* path, struct stat* status) {
  if (victim && strstr(path, "scratch.dat")) kill(victim, SIGKILL), victim = 0;
  return fstatat(AT_FDCWD, path, status, AT_SYMLINK_NOFOLLOW);
}

int main(int argc, char** argv) {
  int rank, *base, pid = getpid();
  MPI_Win win;
  MPI_File file;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Bcast(&pid, 1, MPI_INT, 1, MPI_COMM_WORLD);
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  const int target = rank == 2 ? 0 : 2;
  MPI_Win_lock(MPI_LOCK_SHARED, target, 0, win);
  const int lost = strcmp(argv[argc - 1], "lost") == 0;
  if (lost && rank == 2) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, win);
  MPI_File_open(MPI_COMM_WORLD, "scratch.dat",
                MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE, MPI_INFO_NULL, &file);
  if (rank == 0) victim = pid;
  const int error = MPI_File_close(&file);
  const int ok = error != MPI_SUCCESS && (access("scratch.dat", F_OK) == 0) == lost;
  printf("RESULT name=left_scratch ok=%d\n", ok);
  if (lost && rank == 2) MPI_Win_unlock(1, win);
  MPI_Win_unlock(target, win);
  MPI_Finalize();
  return !ok;
}
