/* Rank 1 dies holding a shared lock on rank 0 after one 8-byte put. Ranks 3.. keep writing columns
   there under lock_all, flushing each. Rank 2 calls MPIX_Win_reclaim_count.  args: seconds blocks
   [nodeath]   mpiexec -n 8 --machines 4 */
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
static void engine_time(void) {
  char p[64];
  double run = 0, wait = 0;
  sprintf(p, "/proc/%d/schedstat", getppid());
  FILE* f = fopen(p, "r");
  if (f && fscanf(f, "%lf %lf", &run, &wait) == 2)
    printf("target engine: ran %.1f s, waited for a core %.1f s\n", run / 1e9, wait / 1e9);
}
static void late(int s) {
  static char m[] =
      "RESULT name=report_starve ok=0 MPIX_Win_reclaim_count has not returned after 30 s\n";
  write(1, m, sizeof m - 1);
  MPI_Abort(MPI_COMM_WORLD, 1);
}
int main(int c, char** v) {
  int r, n, cnt = -1, B = atoi(v[2]);
  long *w, x = 1, *src = calloc(B, 8);
  double S = atof(v[1]);
  MPI_Win win;
  MPI_Datatype col;
  MPI_Comm live;
  MPI_Init(&c, &v);
  MPI_Comm_rank(MPI_COMM_WORLD, &r);
  MPI_Comm_size(MPI_COMM_WORLD, &n);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_allocate(r ? 0 : 8L * B * n, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &w, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_Type_vector(B, 1, n, MPI_LONG, &col);
  MPI_Type_commit(&col);
  if (r == 1 || r > 2)
    MPI_Win_lock_all(MPI_MODE_NOCHECK, win), MPI_Put(&x, 1, MPI_LONG, 0, r, 1, MPI_LONG, win),
        MPI_Win_flush_local(0, win);
  MPI_Barrier(MPI_COMM_WORLD);
  double t0 = MPI_Wtime(), d[4] = {0}, D[4], s[2] = {0}, Sm[2];
  if (r == 1 && c < 4) sleep(1), raise(SIGKILL);
  if (r == 2) {
    sleep(3);
    signal(SIGALRM, late);
    alarm(30);
    double t = MPI_Wtime();
    d[2] = MPIX_Win_reclaim_count(win, 0, &cnt);
    alarm(0);
    d[0] = MPI_Wtime() - t;
  }
  if (r > 2)
    while (MPI_Wtime() - t0 < S) {
      double t = MPI_Wtime();
      MPI_Put(src, B, MPI_LONG, 0, r, 1, col, win);
      int e = MPI_Win_flush(0, win);
      if (MPI_Wtime() - t > d[1]) d[1] = MPI_Wtime() - t;
      s[t - t0 >= 1]++;
      if (e) {
        d[3] = e;
        break;
      }
    }
  if (r == 1 || r > 2) MPI_Win_unlock_all(win);
  MPIX_Comm_shrink(MPI_COMM_WORLD, &live);
  MPI_Reduce(d, D, 4, MPI_DOUBLE, MPI_MAX, 0, live);
  MPI_Reduce(s, Sm, 2, MPI_DOUBLE, MPI_SUM, 0, live);
  if (!r) engine_time();
  if (!r)
    printf(
        "RESULT name=report_starve ok=%d count_took=%.2fs err=%.0f longest_flush=%.2fs "
        "flush_err=%.0f puts/s "
        "before=%.0f after=%.0f engine_MiB=%ld\n",
        D[0] < 5 && D[1] < 5 && !D[2] && !D[3], D[0], D[2], D[1], D[3], Sm[0], Sm[1] / (S - 1),
        engine("VmHWM:"));
  MPI_Win_free(&win);
  return MPI_Finalize();
}
