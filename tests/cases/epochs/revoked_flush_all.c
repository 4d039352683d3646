// Rank 0 polls its own window under MPI_Win_lock_all, with MPI_Win_flush_all. Rank 1 revokes the
// window instead of writing, which must end the loop. With "control" it polls with MPI_Win_sync.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>

int main(int argc, char** argv) {
  const int control = strcmp(argv[argc - 1], "control") == 0;
  int rank, *flag, error = MPI_SUCCESS, ok = 1;
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &flag, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  *flag = 0;
  if (rank == 0) MPI_Win_lock_all(0, win), MPI_Win_flush_all(win);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) MPIX_Win_revoke(win);
  if (rank == 0) {
    for (const double end = MPI_Wtime() + 2; !*flag && !error && MPI_Wtime() < end;) {
      error = control ? MPI_Win_sync(win) : MPI_Win_flush_all(win);
    }
    MPI_Error_class(error, &error);
    ok = error == MPIX_ERR_REVOKED;
    printf("RESULT name=revoked_flush_all ok=%d class=%d\n", ok, error);
    MPI_Win_unlock_all(win);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Win_free(&win);
  MPI_Finalize();
  return !ok;
}
