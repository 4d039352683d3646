// A ring waits for its strips by the manual's loop. Rank 0 dies, and each rank that gets an error
// finalizes. With `control`, the same ring waits in MPI_Recv.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int me, ranks, error = MPI_SUCCESS;
  volatile long* base;
  MPI_Win win;
  MPI_Count events = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &me), MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  *base = 0;
  MPI_Barrier(MPI_COMM_WORLD);
  int left = (me + ranks - 1) % ranks, right = (me + 1) % ranks;
  double began = 0;
  for (long step = 1, got; step <= 100 && !error; step++) {
    if (me == 0 && step == 50) raise(SIGKILL);
    began = MPI_Wtime();
    if (argc > 1) {
      MPI_Send(&step, 1, MPI_LONG, right, 0, MPI_COMM_WORLD);
      error = MPI_Recv(&got, 1, MPI_LONG, left, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      continue;
    }
    if (!MPI_Win_lock(MPI_LOCK_EXCLUSIVE, right, 0, win))
      MPI_Put(&step, 1, MPI_LONG, right, 0, 1, MPI_LONG, win), MPI_Win_unlock(right, win);
    while (!error && *base < step) error = MPIX_Win_await_origins(win, 1, &left, &events);
  }
  printf("rank %d left its wait after %.1f s with error %d\n", me, MPI_Wtime() - began, error),
      fflush(stdout);
  MPI_Finalize();
}
