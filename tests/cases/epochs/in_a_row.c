// Rank 1 holds rank 0's lock, and the others queue for it in the order of their ranks. With "all",
// the last one asks by MPI_Win_lock_all.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank, size, error;
  long* base;
  MPI_Win win;
  MPI_Init(&argc, &argv);
  setvbuf(stdout, 0, _IOLBF, 0);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  printf("pid%d %d\n", rank, getpid());
  if (rank == 1) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win), MPI_Win_flush(0, win);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) sleep(2), puts("ready");
  if (rank > 1) {
    const int all = rank == size - 1 && argc > 1 && !strcmp(argv[1], "all");
    usleep(rank * 150000);
    all ? MPI_Win_lock_all(0, win) : MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    int reports;
    error = MPIX_Win_reclaim_count(win, 0, &reports);
    printf("granted%d error=%d\n", rank, error);
    all ? MPI_Win_unlock_all(win) : MPI_Win_unlock(0, win);
  }
  for (;;) pause();  // the script ends the job
}
