#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
/* All-to-all lock/put/unlock on Win_create memory; checks the values. */
int main(int c, char** v) {
  int r, n, e = 0, E;
  MPI_Win win;
  long W = c > 1 ? atol(v[1]) << 20 : 65536;
  MPI_Init(&c, &v);
  MPI_Comm_rank(MPI_COMM_WORLD, &r);
  MPI_Comm_size(MPI_COMM_WORLD, &n);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  int* w = malloc(W);
  if (!w) {
    puts("malloc failed");
    return 3;
  }
  memset(w, 1, W);
  if ((e = MPI_Win_create(w, W, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &win))) {
    if (!r) printf("create error %d\n", e);
    return MPI_Finalize();
  }
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  double t = MPI_Wtime();
  for (int i = 0; i < n; i++) {
    int to = (r + i) % n;
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, to, 0, win);
    MPI_Put(&r, 1, MPI_INT, to, r, 1, MPI_INT, win);
    e |= MPI_Win_unlock(to, win);
  }
  e |= MPI_Barrier(MPI_COMM_WORLD);
  for (int i = 0; i < n; i++) e |= w[i] != i;
  E = -1;
  MPI_Reduce(&e, &E, 1, MPI_INT, MPI_BOR, 0, MPI_COMM_WORLD);
  if (!r) printf("RESULT name=all_to_all ok=%d e=%d t=%.2f\n", !E, E, MPI_Wtime() - t);
  MPI_Win_free(&win);
  return MPI_Finalize();
}
