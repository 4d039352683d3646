// Under a 1 GB `ulimit -f`, a program makes and frees an 8 MiB shared window 300 times, and then a
// dynamic window as often. No more than 8 MiB is ever in use, so all must succeed. With "control"
// it makes only 10.
#include <mpi.h>
#include <stdio.h>
#include <string.h>
int main(int c, char** v) {
  int rank, made = 0, rounds = c > 1 && !strcmp(v[1], "control") ? 10 : 300;
  char* base;
  MPI_Win win;
  MPI_Init(&c, &v);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  for (; made < rounds &&
         !MPI_Win_allocate_shared(4 << 20, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
       made++)
    MPI_Win_free(&win);
  int dynamic = 0;
  for (; dynamic < rounds && !MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_WORLD, &win);
       dynamic++)
    MPI_Win_free(&win);
  int ok = made == rounds && dynamic == rounds;
  if (rank == 0)
    printf("RESULT name=file_limit_reuse ok=%d shared_made=%d dynamic_made=%d of=%d\n", ok, made,
           dynamic, rounds);
  MPI_Finalize();
  return !ok;
}
