/* Every rank adds into N scattered words of rank 0 under lock_all, as in matrix assembly, and
 * flushes after a barrier. Nobody dies, so no call may fail. Usage: scatter_stall N [single], where
 * "single" uses N one-word calls and no derived type. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
int main(int argc, char** argv) {
  int me, np, n = atoi(argv[1]), wrong = 0, *where = malloc(n * sizeof *where);
  long *base, *ones = malloc(n * sizeof *ones);
  MPI_Win win;
  MPI_Datatype spread;
  MPI_Init(&argc, &argv), MPI_Comm_rank(MPI_COMM_WORLD, &me), MPI_Comm_size(MPI_COMM_WORLD, &np);
  MPI_Win_allocate(16L * n, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win),
      memset(base, 0, 16L * n);
  for (int i = 0; i < n; i++)
    where[i] = (int)(i * 40503LL % n) * 2, ones[i] = 1; /* N a power of two: each even word once */
  MPI_Type_create_indexed_block(n, 1, where, MPI_LONG, &spread), MPI_Type_commit(&spread);
  MPI_Win_lock_all(0, win), MPI_Barrier(MPI_COMM_WORLD);
  double start = MPI_Wtime();
  for (int i = 0; argc > 2 && i < n; i++)
    MPI_Accumulate(ones, 1, MPI_LONG, 0, where[i], 1, MPI_LONG, MPI_SUM, win);
  if (argc == 2) MPI_Accumulate(ones, n, MPI_LONG, 0, 0, 1, spread, MPI_SUM, win);
  MPI_Barrier(MPI_COMM_WORLD), MPI_Win_flush_all(win), MPI_Barrier(MPI_COMM_WORLD),
      MPI_Win_sync(win);
  for (int i = 0; !me && i < n; i++) wrong += base[2 * i] != np;
  if (!me)
    printf("RESULT name=scatter_stall ok=%d seconds=%.2f\n", !wrong && MPI_Wtime() - start < 5,
           MPI_Wtime() - start);
  MPI_Win_unlock_all(win), MPI_Win_free(&win), MPI_Finalize();
  return wrong != 0;
}
