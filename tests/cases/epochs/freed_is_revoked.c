// On a machine that is cut off, rank 0 frees a window alone. Rank 1 then tries to lock it. If that
// gives MPIX_ERR_REVOKED, rank 1 may reuse its own part, so rank 2's put must not land there.
// Nor may rank 0, which lives, count as failed: its other window must still be served.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>

int main(int argc, char** argv) {
  int rank, error = MPI_SUCCESS;
  long *base, *kept_base, value = 111;
  MPI_Comm mates;
  MPI_Win win, kept;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_split(MPI_COMM_WORLD, rank < 3, rank, &mates);
  MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_Win_allocate(8, 8, MPI_INFO_NULL, mates, &kept_base, &kept);
  MPI_Win_set_errhandler(kept, MPI_ERRORS_RETURN);
  *kept_base = 333;
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) puts("ready"), fflush(stdout), MPI_Win_free(&win);
  if (rank >= 3) return MPI_Finalize();
  MPI_Barrier(mates);
  if (rank == 1) {
    error = MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, win);
    if (error == MPI_SUCCESS) error = MPI_Win_unlock(0, win);
    *base = 222;
  }
  MPI_Barrier(mates);
  if (rank == 2) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, win);
    MPI_Put(&value, 1, MPI_LONG, 1, 0, 1, MPI_LONG, win);
    MPI_Win_unlock(1, win);
  }
  MPI_Barrier(mates);
  if (rank == 1) {
    const int is_served = MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, kept) == MPI_SUCCESS &&
                          MPI_Get(&value, 1, MPI_LONG, 0, 0, 1, MPI_LONG, kept) == MPI_SUCCESS &&
                          MPI_Win_unlock(0, kept) == MPI_SUCCESS && value == 333;
    const int ok =
        is_served && (error == MPIX_ERR_UNREACHABLE || (error == MPIX_ERR_REVOKED && *base == 222));
    printf("RESULT name=freed_is_revoked ok=%d error=%d finally=%ld served=%d\n", ok, error, *base,
           is_served);
    fflush(stdout);
  }
  return MPI_Finalize();
}
