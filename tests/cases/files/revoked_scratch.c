// mpiexec -n 3. The ranks close a revoked file with MPI_MODE_DELETE_ON_CLOSE, one after another.
// Ranks 1 and 2 have made a window since the open, of which rank 0 knows nothing. The file must
// stay until they have closed it, and for good if rank 1 closed under a lock.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

static int rank;

static int play(MPI_Comm pair, int holder) {
  int ok = 1, *base;
  MPI_Comm comm;
  MPI_File file;
  MPI_Win win = MPI_WIN_NULL;
  MPI_Comm_dup(MPI_COMM_WORLD, &comm);
  MPI_File_open(comm, "scratch", MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE,
                MPI_INFO_NULL, &file);
  if (rank > 0) MPI_Win_allocate(4, 4, MPI_INFO_NULL, pair, &base, &win);
  if (rank == holder) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 2 - rank, 0, win);
  MPI_Barrier(MPI_COMM_WORLD);
  MPIX_Comm_revoke(comm);
  for (int closer = 0; closer < 3; ++closer) {
    if (rank == closer) {
      ok = MPI_File_close(&file) != MPI_SUCCESS;
      ok &= (access("scratch", F_OK) == 0) == (rank < 2 || holder == 1);
    }
    MPI_Barrier(MPI_COMM_WORLD);
  }
  if (rank == holder) MPI_Win_unlock(2 - rank, win);
  if (rank > 0) MPI_Win_free(&win);
  MPI_Comm_free(&comm);
  return ok;
}

int main(int argc, char** argv) {
  int ok = 1;
  MPI_Comm pair;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_split(MPI_COMM_WORLD, rank > 0, rank, &pair);
  for (int holder = 3; holder > 0; --holder) ok &= play(pair, holder);
  printf("RESULT name=revoked_scratch rank=%d ok=%d\n", rank, ok);
  MPI_Comm_free(&pair);
  MPI_Finalize();
  return !ok;
}
