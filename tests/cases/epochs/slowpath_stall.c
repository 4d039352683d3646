/* No fault. Every rank off machine 0 puts a strided column block into rank 0's window, which is on
   the system-call path (created after OpenMP threads started). No call may fail. args:
   blocks_per_put block_bytes [alloc]      mpiexec -n 33 --machines 33 */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static void engine_time(void) {
  char p[64];
  double run = 0, wait = 0;
  sprintf(p, "/proc/%d/schedstat", getppid());
  FILE* f = fopen(p, "r");
  if (f && fscanf(f, "%lf %lf", &run, &wait) == 2)
    printf("target engine: ran %.1f s, waited for a core %.1f s\n", run / 1e9, wait / 1e9);
}
int main(int c, char** v) {
  int r, n, prov, blocks = atoi(v[1]), len = atoi(v[2]);
  MPI_Win win;
  MPI_Datatype col;
  MPI_Init_thread(&c, &v, MPI_THREAD_FUNNELED, &prov);
  MPI_Comm_rank(MPI_COMM_WORLD, &r);
  MPI_Comm_size(MPI_COMM_WORLD, &n);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  long size = r ? 0 : (long)blocks * len * n;
  char *w = malloc(size + 1), *src = malloc((long)blocks * len);
#pragma omp parallel for num_threads(2)
  for (long i = 0; i < size; i++) w[i] = 0;
  memset(src, r, (long)blocks * len);
  if (c > 3)
    MPI_Win_allocate(size, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &w, &win);
  else
    MPI_Win_create(w, size, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_Type_vector(blocks, len, len * n, MPI_BYTE, &col);
  MPI_Type_commit(&col);
  MPI_Barrier(MPI_COMM_WORLD);
  double t = MPI_Wtime(), T;
  int e = 0, E, failed, F;
  if (r) {
    MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, win);
    MPI_Put(src, blocks * len, MPI_BYTE, 0, r * len, 1, col, win);
    e = MPI_Win_unlock(0, win);
  }
  t = MPI_Wtime() - t;
  failed = e != 0;
  MPI_Reduce(&e, &E, 1, MPI_INT, MPI_MAX, 0, MPI_COMM_WORLD);
  MPI_Reduce(&failed, &F, 1, MPI_INT, MPI_SUM, 0, MPI_COMM_WORLD);
  MPI_Reduce(&t, &T, 1, MPI_DOUBLE, MPI_MAX, 0, MPI_COMM_WORLD);
  if (!r) engine_time();
  if (!r)
    printf("RESULT name=slowpath_stall ok=%d failed=%d/%d class=%d window_MiB=%ld longest=%.2f\n",
           !F, F, n - 1, E, size >> 20, T);
  MPI_Win_free(&win);
  return MPI_Finalize();
}
