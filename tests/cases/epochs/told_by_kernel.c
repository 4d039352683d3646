// mpiexec -n 3. kOrigin asks for kHolder's lock, puts a word and dies at once. kHolder waits for
// its flock, and so learns of the death from the kernel, usually before the engine does. It then
// saves a value and unlocks. The old put must not land on top.
#include <fcntl.h>
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/file.h>
#include <unistd.h>

enum { kOrigin, kHolder, kTarget };

int main(int argc, char** argv) {
  int rank, reports = 0;
  long *base, value = 111;
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  const int life = open("life", O_CREAT | O_RDWR, 0600);
  if (rank == kOrigin) flock(life, LOCK_EX);
  for (int i = 0; i < 3; ++i) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, kTarget, 0, win);
    MPI_Put(&(long){0}, 1, MPI_LONG, kTarget, 0, 1, MPI_LONG, win);
    MPI_Win_unlock(kTarget, win);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == kHolder)
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, kTarget, 0, win), MPI_Win_flush(kTarget, win);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == kOrigin) {
    usleep(50000);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, kTarget, 0, win);
    MPI_Put(&value, 1, MPI_LONG, kTarget, 0, 1, MPI_LONG, win);
    raise(SIGKILL);
  } else if (rank == kHolder) {
    flock(life, LOCK_EX);
    value = 222;
    MPI_Put(&value, 1, MPI_LONG, kTarget, 0, 1, MPI_LONG, win);
    const int saved = MPI_Win_unlock(kTarget, win) == MPI_SUCCESS;
    MPI_Recv(NULL, 0, MPI_INT, kOrigin, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, kTarget, 0, win);
    MPIX_Win_reclaim_count(win, kTarget, &reports);
    MPI_Get(&value, 1, MPI_LONG, kTarget, 0, 1, MPI_LONG, win);
    MPI_Win_unlock(kTarget, win);
    printf("RESULT name=told_by_kernel ok=%d saved_222=%d finally=%ld reports=%d\n",
           saved && value == 222, saved, value, reports);
  }
  MPI_Win_free(&win);
  return MPI_Finalize();
}
