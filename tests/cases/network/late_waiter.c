// See late_waiter.sh. Rank 0 is the target, rank 1 is healthy, and rank 2 is on the slow host.
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
static MPI_Win win;
static int add(void) {
  long one = 1;
  int error = MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
  if (error) return error;
  MPI_Accumulate(&one, 1, MPI_LONG, 0, 0, 1, MPI_LONG, MPI_SUM, win);
  return MPI_Win_unlock(0, win);
}
int main(int argc, char** argv) {
  int rank;
  long* base;
  MPI_Init(&argc, &argv);
  setvbuf(stdout, 0, _IOLBF, 0);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  add();
  MPI_Barrier(MPI_COMM_WORLD);
  // The slowness begins while `holder` has the lock. It unlocks 1.5 s later.
  int holder = argc > 1 && argv[1][0] == 'h' ? 2 : 1;
  if (rank == holder) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win), MPI_Win_flush(0, win);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == holder) {
    usleep(300000), puts("ready");
    while (access("delay", F_OK)) usleep(10000);
    usleep(1500000), MPI_Win_unlock(0, win);
  }
  double began = MPI_Wtime();
  int error = rank > 0 ? add() : 0;
  if (rank > 0) printf("rank%d waited=%.1f error=%d\n", rank, MPI_Wtime() - began, error);
  MPI_Win_free(&win);
  MPI_Finalize();
}
