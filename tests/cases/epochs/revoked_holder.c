// B7, B8: no successful epoch reads a half-done one untold. -n 3. No fault at all.
// Rank 1 holds the exclusive lock on rank 0, writes one word of two, and revokes the window, as
// after any error. Its second put is refused, and it unlocks. Rank 2 was waiting for the lock.
// control: it does not revoke.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int rank, control = !strcmp(argv[argc - 1], "control"), torn = 0, rounds = 300;
  MPI_Init(&argc, &argv), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  for (int round = 0; round < rounds; round++) {
    long *base, one = 1, got[2] = {0, 0};
    MPI_Win w;
    MPI_Win_allocate(16, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &w),
        base[0] = base[1] = 0;  // the two words are always equal
    MPI_Win_set_errhandler(w, MPI_ERRORS_RETURN);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 2) MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, w), MPI_Win_unlock(0, w);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, w);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1) {
      MPI_Put(&one, 1, MPI_LONG, 0, 0, 1, MPI_LONG, w), usleep(round % 2 ? 300 : 5000);
      if (!control) MPIX_Win_revoke(w);
      MPI_Put(&one, 1, MPI_LONG, 0, 1, 1, MPI_LONG, w), MPI_Win_unlock(0, w);
    }
    if (rank == 2) {
      int error = MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, w);
      if (!error)
        error |= MPI_Get(got, 2, MPI_LONG, 0, 0, 2, MPI_LONG, w), error |= MPI_Win_unlock(0, w);
      torn += !error && got[0] != got[1];
    }
    MPI_Win_free(&w);
  }
  if (rank == 2)
    printf("RESULT name=revoked_holder ok=%d successful_epochs_that_read_half_an_update=%d of %d\n",
           !torn, torn, rounds);
  MPI_Finalize();
  return torn != 0;
}
