// A holder dies after unflushed puts to N attached blocks. The owner repairs by detaching them.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int main(int c, char** v) {
  enum { N = 4000, B = 8192 };
  static MPI_Aint at[N];
  static char data[B];
  int r, count = 0, control = c > 1 && !strcmp(v[1], "control"), done = 0;
  MPI_Win w;
  MPI_Init(&c, &v);
  MPI_Comm_rank(MPI_COMM_WORLD, &r);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_WORLD, &w);
  MPI_Win_set_errhandler(w, MPI_ERRORS_RETURN);
  for (int i = 0; r == 0 && i < N; i++) {
    void* p = calloc(1, B);
    MPI_Win_attach(w, p, B);
    MPI_Get_address(p, &at[i]);
  }
  MPI_Bcast(at, N, MPI_AINT, 0, MPI_COMM_WORLD);
  if (r == 1) {
    memset(data, 1, B);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, w);
    for (int i = 0; i < N; i++) MPI_Put(data, B, MPI_BYTE, 0, at[i], B, MPI_BYTE, w);
    if (control) MPI_Win_flush(0, w);
    MPI_Win_flush_local(0, w);
    raise(SIGKILL);
  }
  MPI_Recv(NULL, 0, MPI_BYTE, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);  // fails at the death
  MPIX_Win_reclaim_count(w, 0, &count);
  int e = MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, w);
  MPIX_Win_reclaim_count(w, 0, &count);
  double t = MPI_Wtime();
  for (; done < N && MPI_Wtime() - t < 8; done++)
    e |= MPI_Win_detach(w, (void*)at[done]), free((void*)at[done]);
  printf("reports=%d error=%d detached=%d of %d in %.3f s\n", count, e, done, N, MPI_Wtime() - t);
  printf("RESULT name=slow_detach ok=%d\n", done == N && e == MPI_SUCCESS);
  MPIX_Win_repaired(w, 0);
  MPI_Win_unlock(0, w);
  MPI_Win_free(&w);
  return MPI_Finalize();
}
