// mpiexec -n 3. Rank 1 holds a lock during a nonblocking collective write. That is refused at every
// rank only if the program could outlive the lock's loss, and another rank has bytes to write.
#include <mpi.h>
#include <stdio.h>

static int rank;

static int write_together(MPI_File file, MPI_Win win, int bytes) {
  MPI_Request request;
  int error;
  if (rank == 1) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 2, 0, win);
  MPI_File_iwrite_at_all(file, rank, "x", bytes, MPI_CHAR, &request);
  MPI_Error_class(MPI_Wait(&request, MPI_STATUS_IGNORE), &error);
  if (rank == 1) MPI_Win_unlock(2, win);
  return error;
}

int main(int argc, char** argv) {
  int* base;
  MPI_Win win;
  MPI_File file;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_File_open(MPI_COMM_WORLD, "field", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  const int unchanged = write_together(file, win, 1);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  const int by_all = write_together(file, win, 1);
  const int by_holder = write_together(file, win, rank == 1);
  const int ok = unchanged == MPI_SUCCESS && by_all == MPI_ERR_UNSUPPORTED_OPERATION &&
                 by_holder == MPI_SUCCESS;
  printf("RESULT name=guarded_iwrite ok=%d %d %d %d\n", ok, unchanged, by_all, by_holder);
  MPI_File_close(&file);
  MPI_Win_free(&win);
  MPI_Finalize();
  return !ok;
}
