/* Rank 1 dies holding rank 0's lock. Rank 2 runs lock_all, put, flush_all, unlock_all and, as the
   guide advises, checks only the lock and the unlock. If both succeed, the put must be there.
   mpiexec -n 3 --machines 3 */
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
int main(int c, char** v) {
  int r, f = 1;
  long *w, x = 42, got = -1;
  MPI_Win win;
  MPI_Init(&c, &v);
  MPI_Comm_rank(MPI_COMM_WORLD, &r);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &w, &win);
  *w = 0;
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_Barrier(MPI_COMM_WORLD);
  if (r == 1) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win), MPI_Win_flush(0, win), raise(SIGKILL);
  MPIX_Comm_agree(MPI_COMM_WORLD, &f);
  if (r == 2) {
    int l = MPI_Win_lock_all(0, win);
    MPI_Put(&x, 1, MPI_LONG, 0, 0, 1, MPI_LONG, win);
    int f1 = MPI_Win_flush_all(win), f2 = MPI_Win_flush_all(win), u = MPI_Win_unlock_all(win);
    MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, win);
    MPI_Get(&got, 1, MPI_LONG, 0, 0, 1, MPI_LONG, win);
    int e = MPI_Win_unlock(0, win);
    printf(
        "RESULT name=unlockall_lost ok=%d lock_all=%d flush_all=%d flush_all_again=%d "
        "unlock_all=%d value=%ld (read "
        "%d)\n",
        l || u || got == 42, l, f1, f2, u, got, e);
  }
  MPI_Win_free(&win);
  return MPI_Finalize();
}
