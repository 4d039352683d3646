/* argv[1] windows, each under lock_all with one put to every rank. Rank 1 is then killed, and rank
   n-1 times a flush to rank 0, which shares rank 1's machine and lives.  Only rank 1 may be lost.
   mpiexec -n 18 --machines 3 ./manywin 1500 */
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static long engine(const char* key) {
  char p[64], l[200];
  long v = 0;
  sprintf(p, "/proc/%d/status", getppid());
  FILE* f = fopen(p, "r");
  while (fgets(l, 200, f))
    if (!strncmp(l, key, strlen(key))) v = atol(l + strlen(key));
  fclose(f);
  return v >> 10;
}
int main(int c, char** v) {
  int r, n, e = 0, W = atoi(v[1]);
  long *w, x = 1;
  MPI_Win* win = calloc(W, sizeof *win);
  MPI_Init(&c, &v);
  MPI_Comm_rank(MPI_COMM_WORLD, &r);
  MPI_Comm_size(MPI_COMM_WORLD, &n);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  double t = MPI_Wtime(), worst = 0;
  for (int i = 0; i < W; i++) {
    if ((e = MPI_Win_allocate(8 * n, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &w, win + i))) {
      if (!r) printf("RESULT name=manywin ok=0 window %d failed with %d\n", i, e);
      return MPI_Finalize();
    }
    MPI_Win_set_errhandler(win[i], MPI_ERRORS_RETURN);
  }
  double made = MPI_Wtime() - t;
  for (int i = 0; i < W; i++) {
    MPI_Win_lock_all(MPI_MODE_NOCHECK, win[i]);
    for (int to = 0; to < n; to++) MPI_Put(&x, 1, MPI_LONG, to, r, 1, MPI_LONG, win[i]);
    MPI_Win_flush_all(win[i]);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  long mem = engine("VmRSS:");
  if (r == 1) usleep(300000), raise(SIGKILL);
  if (r == n - 1) {
    for (double t0 = MPI_Wtime(); MPI_Wtime() - t0 < 2 && !e;) {
      t = MPI_Wtime();
      MPI_Put(&x, 1, MPI_LONG, 0, r, 1, MPI_LONG, win[0]);
      e = MPI_Win_flush(0, win[0]);
      if (MPI_Wtime() - t > worst) worst = MPI_Wtime() - t;
      usleep(1000);
    }
  }
  int f = 1, lost;
  MPI_Group g;
  t = MPI_Wtime();
  MPIX_Comm_agree(MPI_COMM_WORLD, &f);
  MPIX_Comm_get_failed(MPI_COMM_WORLD, &g);
  MPI_Group_size(g, &lost);
  if (r == n - 1)
    printf(
        "RESULT name=manywin ok=%d windows=%d create=%.1fs engine_MiB=%ld longest_flush=%.2fs "
        "err=%d agree=%.1fs "
        "failed_ranks=%d\n",
        !e && worst < 5 && lost == 1, W, made, mem, worst, e, MPI_Wtime() - t, lost),
        fflush(stdout);
  return MPI_Finalize();
}
