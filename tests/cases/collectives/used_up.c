/* Memory that was freed can be had again, for ever. A rank takes 3 GiB of scratch space (untouched)
 * and gives it back, 60,000 times, and then asks for a window of that size. mpiexec -n 1. With an
 * argument, each round is MPI_Win_allocate and MPI_Win_free instead. */
#include <mpi.h>
#include <stdio.h>

int main(int argc, char** argv) {
  const MPI_Aint bytes = 3LL << 30;
  const int wanted = 60000;
  int rounds = 0;
  void* space;
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
  for (; rounds < wanted; rounds++) {
    if (argc > 1 ? MPI_Win_allocate(bytes, 1, MPI_INFO_NULL, MPI_COMM_SELF, &space, &win)
                 : MPI_Alloc_mem(bytes, MPI_INFO_NULL, &space))
      break;
    argc > 1 ? MPI_Win_free(&win) : MPI_Free_mem(space);
  }
  int window =
      MPI_Win_allocate(bytes, 1, MPI_INFO_NULL, MPI_COMM_SELF, &space, &win) == MPI_SUCCESS;
  if (window) MPI_Win_free(&win);
  MPI_Finalize();
  int ok = rounds == wanted && window;
  printf("RESULT name=used_up ok=%d rounds=%d of=%d window_after=%d\n", ok, rounds, wanted, window);
  return !ok;
}
