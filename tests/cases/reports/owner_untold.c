/* Rank 1 dies after writing half of a pair in rank 0's window. Rank 0, the next holder, takes
   lock_all and loads the pair. Some call must tell it of the report.  mpiexec -n 2 [./owner_untold
   shared] */
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
int main(int c, char** v) {
  int r, f = 1, n = 0;
  long *w, x = 42;
  MPI_Win win;
  MPI_Init(&c, &v);
  MPI_Comm_rank(MPI_COMM_WORLD, &r);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  (c > 1 ? MPI_Win_allocate_shared : MPI_Win_allocate)(16, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &w,
                                                       &win);
  w[0] = w[1] = 0;
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_Barrier(MPI_COMM_WORLD);
  if (r == 1)
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win), MPI_Put(&x, 1, MPI_LONG, 0, 0, 1, MPI_LONG, win),
        MPI_Win_flush_local(0, win), raise(SIGKILL);
  MPIX_Comm_agree(MPI_COMM_WORLD, &f);
  int e = MPI_Win_lock_all(0, win);
  e |= MPI_Win_sync(win);
  long a = w[0], b = w[1];
  e |= MPI_Win_flush_all(win);
  e |= MPI_Win_unlock_all(win);
  MPIX_Win_reclaim_count(win, 0, &n);
  printf("RESULT name=owner_untold ok=%d errors=%d pair=%ld,%ld reports=%d\n", e || a == b, e, a, b,
         n);
  MPI_Win_free(&win);
  return MPI_Finalize();
}
