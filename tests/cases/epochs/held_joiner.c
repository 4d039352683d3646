// Ranks 1 and 2 take turns: each ends its MPI_Win_lock_all epoch once the other has begun one.
// Rank 0 holds the tally, and asks once for the exclusive lock. With no fault,
// neither may lose its lock to `--hold-limit`.
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int main(int c, char** v) {
  int r, control = c > 1 && !strcmp(v[1], "control"), stop = 0, errors = 0;
  long *base, one = 1, old;
  double longest = 0;
  MPI_Win w;
  MPI_Init(&c, &v);
  MPI_Comm_rank(MPI_COMM_WORLD, &r);
  MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &w);
  *base = 0;
  MPI_Win_set_errhandler(w, MPI_ERRORS_RETURN);
  MPI_Barrier(MPI_COMM_WORLD);
  double began = MPI_Wtime();
  if (r == 0 && !control) {
    usleep(200000);
    int e = MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, w);
    printf("writer: result %d after %.1f s\n", e, MPI_Wtime() - began);
    if (!e) MPI_Win_unlock(0, w);
  }
  if (r == 2) MPI_Recv(&stop, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  while (r != 0 && !stop) {
    double t = MPI_Wtime();
    int e = MPI_Win_lock_all(0, w);
    e |= MPI_Fetch_and_op(&one, &old, MPI_LONG, 0, 0, MPI_SUM, w);
    e |= MPI_Win_flush(0, w);
    usleep(2000);
    stop = MPI_Wtime() - began > 7;
    MPI_Send(&stop, 1, MPI_INT, 3 - r, 0, MPI_COMM_WORLD);
    if (!stop) MPI_Recv(&stop, 1, MPI_INT, 3 - r, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    e |= MPI_Win_unlock_all(w);
    if (e && !errors++) printf("rank %d: error %d\n", r, e);
    t = MPI_Wtime() - t;
    if (t > longest) longest = t;
  }
  MPI_Allreduce(MPI_IN_PLACE, &longest, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
  MPI_Allreduce(MPI_IN_PLACE, &errors, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  if (r == 0) printf("RESULT name=held_joiner ok=%d longest_step=%.2f\n", errors == 0, longest);
  MPI_Win_free(&w);
  return MPI_Finalize();
}
