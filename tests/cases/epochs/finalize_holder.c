// The next holder learns of a holder that ended inside its epoch. -n 3, on one machine or three.
// Rank 2 gives up half way through an update of rank 1, and calls exit(). Like mpi4py, or a C++
// guard object, the program calls MPI_Finalize at exit. control: it does not.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static void finalize(void) { MPI_Finalize(); }
int main(int argc, char** argv) {
  int rank, ok = 1, count = -1;
  long *base, one = 1, got[2] = {0, 0};
  MPI_Win w;
  MPI_Init(&argc, &argv), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank != 2 || strcmp(argv[argc - 1], "control")) atexit(finalize);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_allocate(16, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &w),
      base[0] = base[1] = 0;  // the two words are always equal
  MPI_Win_set_errhandler(w, MPI_ERRORS_RETURN);
  if (rank == 2) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, w);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 2) MPI_Put(&one, 1, MPI_LONG, 1, 0, 1, MPI_LONG, w), exit(0);
  if (rank == 0) {
    int error = MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, w);
    error |= MPI_Get(got, 2, MPI_LONG, 1, 0, 2, MPI_LONG, w);
    error |= MPI_Win_unlock(1, w);
    MPIX_Win_reclaim_count(w, 1, &count);
    ok = error == MPIX_ERR_LOCK_RECLAIMED && count == 1;
    printf("RESULT name=finalize_holder ok=%d error=%d read=%ld,%ld reports=%d\n", ok, error,
           got[0], got[1], count);
  }
  return !ok;
}
