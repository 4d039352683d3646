// On a shared window, rank 1 dies in mid-update of its own segment while an older report, of rank
// 2, lies unseen on rank 0's. Rank 0 handles each error that it gets, and repeats MPI_Win_lock_all.
// It must be told of rank 1's loss before it loads that segment. control: no older report.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank, told = 0, errors = 0;
  long* base;
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_allocate_shared(rank < 2 ? 16 : 0, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  if (rank < 2) base[0] = base[1] = 0;
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, win), base[0] = 1, raise(SIGKILL);
  if (rank == 2 && argc == 1) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win), raise(SIGKILL);
  if (rank == 0) {
    sleep(1);
    for (int error; (error = MPI_Win_lock_all(0, win)) != MPI_SUCCESS && errors < 5; errors++) {
      told |= error == MPIX_ERR_PROC_FAILED;
      for (int target = 0; target < 3 && error == MPIX_ERR_LOCK_RECLAIMED; target += 2) {
        int reports = 0, origin, cause;
        MPI_Count ranges;
        MPIX_Win_reclaim_count(win, target, &reports);
        for (int i = 0; i < reports; i++)
          MPIX_Win_reclaim_info(win, target, i, &origin, &cause, &ranges), told |= origin == 1;
      }
    }
    const long first = base[2], second = base[3];
    const int unlock = MPI_Win_unlock_all(win);
    printf(
        "RESULT name=masked_segment ok=%d errors=%d told_of_rank_1=%d pair=%ld,%ld unlock_all=%d\n",
        told || unlock != MPI_SUCCESS, errors, told, first, second, unlock);
  }
  MPI_Win_free(&win);
  return MPI_Finalize();
}
