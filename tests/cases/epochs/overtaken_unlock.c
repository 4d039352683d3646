// Rank 1 writes a pair in one shared epoch, begins its unlock, and exits with MPI_Finalize as an
// exit handler. The next exclusive holder must find the whole pair, or a report.
// control: it exits just before MPIX_Win_unlock_begin, which leaves a report.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static void finalize(void) { MPI_Finalize(); }

int main(int argc, char** argv) {
  int rank, reports = -1;
  long *base, one = 1, seen;
  MPI_Win win;
  MPI_Init(&argc, &argv), atexit(finalize);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(24, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  base[0] = base[1] = 0;
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) {
    MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, win);
    MPI_Put(&one, 1, MPI_LONG, 0, 0, 1, MPI_LONG, win);
    MPI_Win_flush_local(0, win);
    usleep(200000);
    MPI_Put(&one, 1, MPI_LONG, 0, 1, 1, MPI_LONG, win);
    if (argc == 1) MPIX_Win_unlock_begin(0, win);
    exit(0);
  } else if (rank == 2) {  // an unrelated reader
    usleep(100000);
    MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, win);
    MPI_Get(&seen, 1, MPI_LONG, 0, 2, 1, MPI_LONG, win);
    MPI_Win_unlock(0, win);
  } else {
    sleep(1);
    const int error = MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    const long first = base[0], second = base[1];
    MPIX_Win_reclaim_count(win, 0, &reports);
    if (error == MPI_SUCCESS) MPI_Win_unlock(0, win);
    printf("RESULT name=overtaken_unlock ok=%d lock=%d pair=%ld,%ld reports=%d\n",
           error != MPI_SUCCESS || first == second, error, first, second, reports);
  }
  return 0;
}
