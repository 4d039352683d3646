// Ranks of machine 0 stream accumulates to their own targets on machine 1; one of them does tiny
// epochs, each of which must take under a second. args: that rank, seconds, strided
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int main(int c, char** v) {
  MPI_Init(&c, &v);
  int r, n;
  MPI_Comm_rank(MPI_COMM_WORLD, &r);
  MPI_Comm_size(MPI_COMM_WORLD, &n);
  int h = n / 2, small = atoi(v[1]);
  double T = atof(v[2]);
  int strided = atoi(v[3]);
  size_t N = 1 << 18;
  double *w, *b = calloc(N, 8);
  MPI_Win W;
  MPI_Win_allocate(2 * N * 8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &w, &W);
  memset(w, 0, 2 * N * 8);
  MPI_Datatype t;
  if (strided)
    MPI_Type_vector(N, 1, 2, MPI_DOUBLE, &t);
  else
    MPI_Type_contiguous(N, MPI_DOUBLE, &t);
  MPI_Type_commit(&t);
  MPI_Barrier(MPI_COMM_WORLD);
  double t0 = MPI_Wtime(), worst = 0;
  long k = 0;
  if (r == small) usleep(500000);
  if (r < h)
    while (MPI_Wtime() - t0 < T) {
      double a = MPI_Wtime();
      MPI_Win_lock(MPI_LOCK_EXCLUSIVE, r + h, 0, W);
      if (r == small)
        MPI_Put(b, 1, MPI_DOUBLE, r + h, 0, 1, MPI_DOUBLE, W);
      else
        for (int i = 0; i < 8; i++)
          if (strided)
            MPI_Accumulate(b, N, MPI_DOUBLE, r + h, 0, 1, t, MPI_SUM, W);
          else
            MPI_Put(b, N, MPI_DOUBLE, r + h, 0, 1, t, W);
      MPI_Win_unlock(r + h, W);
      a = MPI_Wtime() - a;
      if (a > worst) worst = a;
      k++;
    }
  else
    sleep(T);
  if (r == small) printf("RESULT name=starve ok=%d epochs=%ld worst=%.3fs\n", worst < 1, k, worst);
  MPI_Win_free(&W);
  MPI_Finalize();
}
