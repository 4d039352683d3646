// Each rank of a chain locks its right neighbour, puts, calls MPI_Win_flush_all and unlocks. The
// last one's neighbour is MPI_PROC_NULL. With "control" they call MPI_Win_flush.
#include <mpi.h>
#include <stdio.h>
#include <string.h>

int main(int argc, char** argv) {
  const int control = strcmp(argv[argc - 1], "control") == 0;
  int rank, size, *halo, error;
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &halo, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  const int right = rank + 1 < size ? rank + 1 : MPI_PROC_NULL;
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, right, 0, win);
  MPI_Put(&rank, 1, MPI_INT, right, 0, 1, MPI_INT, win);
  MPI_Error_class(control ? MPI_Win_flush(right, win) : MPI_Win_flush_all(win), &error);
  MPI_Win_unlock(right, win);
  printf("RESULT name=null_lock_flush ok=%d rank=%d class=%d\n", !error, rank, error);
  MPI_Win_free(&win);
  MPI_Finalize();
  return error != MPI_SUCCESS;
}
