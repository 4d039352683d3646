/* Rank 1 holds no lock, runs off the end of its own malloc'd array, and dies of SIGSEGV (or stops
   after argv[1] bytes and is killed). Rank 0's saved window must be intact, or reported.  mpiexec
   -n 2 */
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
enum { W = 4 << 20 };
int main(int c, char** v) {
  int r, f = 1, n = -1;
  char *w, x;
  MPI_Win win;
  MPI_Init(&c, &v);
  MPI_Comm_rank(MPI_COMM_WORLD, &r);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_allocate(W, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &w, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, r, 0, win);
  memset(w, 7, W);
  MPI_Win_unlock(r, win);
  MPI_Barrier(MPI_COMM_WORLD);
  if (r == 1) {
    MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, win);
    MPI_Get(&x, 1, MPI_CHAR, 0, 0, 1, MPI_CHAR, win);
    MPI_Win_unlock(0, win);
    volatile char* a = malloc(W);
    long end = c > 1 ? W + atol(v[1]) : 1L << 40;
    for (long i = 0; i < end; i++) a[i] = 0;
    raise(SIGKILL);
  }
  sleep(1);
  long bad = 0;
  for (long i = 0; i < W; i++) bad += w[i] != 7;
  if (bad) {
    printf("RESULT name=overrun ok=0 changed_bytes=%ld", bad);
    fflush(stdout);
  }
  alarm(10);
  int e = MPIX_Win_reclaim_count(win, 0, &n);
  if (bad)
    printf(" reports=%d err=%d\n", n, e);
  else
    puts("RESULT name=overrun ok=1");
  fflush(stdout);
  MPIX_Comm_agree(MPI_COMM_WORLD, &f);
  MPI_Win_free(&win);
  return MPI_Finalize();
}
