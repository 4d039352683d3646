/* Rank 1 puts every other word of rank 0's window and dies unflushed. All other ranks do as the
   guide says: lock, MPIX_Win_reclaim_count, (first one) repaired, unlock. Or with "all": each
   counts before it locks. No live target may be called unreachable.  args: MiB [all]    mpiexec -n
   6 --machines 6 */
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
int main(int c, char** v) {
  int r, n, f = 1, cnt = 0, e = 0;
  long W = atol(v[1]) << 20, *w;
  MPI_Win win, side;
  MPI_Comm live;
  MPI_Count nr = 0;
  MPI_Init(&c, &v);
  MPI_Comm_rank(MPI_COMM_WORLD, &r);
  MPI_Comm_size(MPI_COMM_WORLD, &n);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_allocate(r ? 0 : W, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &w, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &w, &side);
  MPI_Win_set_errhandler(side, MPI_ERRORS_RETURN);
  if (r == 1) {
    MPI_Datatype t;
    MPI_Type_vector(W / 16, 1, 2, MPI_LONG, &t);
    MPI_Type_commit(&t);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    MPI_Put(calloc(W / 2, 1), W / 16, MPI_LONG, 0, 0, 1, t, win);
    MPI_Win_flush_local(0, win);
    raise(SIGKILL);
  }
  MPIX_Comm_agree(MPI_COMM_WORLD, &f);
  MPIX_Comm_shrink(MPI_COMM_WORLD, &live);
  MPI_Comm_set_errhandler(live, MPI_ERRORS_RETURN);
  double t0 = MPI_Wtime(), t[3] = {0}, T[3];
  int es[2] = {0}, E[2];
  MPI_Request q;
  int done = 0;
  if (r > 2) {
    if (c > 2) e = MPIX_Win_reclaim_count(win, 0, &cnt);
    if (cnt) {
      int o, ca;
      MPIX_Win_reclaim_info(win, 0, 0, &o, &ca, &nr);
      if (nr != W / 16) e = -1;
    }
    t[0] = MPI_Wtime() - t0;
    t0 = MPI_Wtime();
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    e |= MPIX_Win_reclaim_count(win, 0, &cnt);
    e |= MPIX_Win_repaired(win, 0);
    e |= MPI_Win_unlock(0, win);
    t[1] = MPI_Wtime() - t0;
    es[0] = e != 0;
  }
  MPI_Ibarrier(live, &q);
  while (!done) { /* rank 2 is a bystander on another window of rank 0 */
    if (r == 2) {
      long x;
      t0 = MPI_Wtime();
      MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, side);
      MPI_Get(&x, 1, MPI_LONG, 0, 0, 1, MPI_LONG, side);
      es[1] += MPI_Win_unlock(0, side) != 0;
      if (MPI_Wtime() - t0 > t[2]) t[2] = MPI_Wtime() - t0;
    }
    usleep(10000);
    MPI_Test(&q, &done, MPI_STATUS_IGNORE);
  }
  MPI_Reduce(t, T, 3, MPI_DOUBLE, MPI_MAX, 0, live);
  MPI_Reduce(es, E, 2, MPI_INT, MPI_SUM, 0, live);
  if (!r) engine_time();
  if (!r)
    printf(
        "RESULT name=bigreport ok=%d ranges=%ld count=%.2fs epoch=%.2fs bystander=%.2fs errors=%d "
        "bystander_errors=%d "
        "engine_peak_MiB=%ld\n",
        !E[0] && !E[1] && T[0] < 5 && T[1] < 5 && T[2] < 5 && engine("VmHWM:") < 768, W / 16, T[0],
        T[1], T[2], E[0], E[1], engine("VmHWM:"));
  MPI_Win_free(&win);
  MPI_Win_free(&side);
  return MPI_Finalize();
}
