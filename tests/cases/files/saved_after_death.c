// mpiexec -n 2 --machines 2. A rank under MPI_Win_lock_all has used a target that then dies. It
// must still be able to save its results, without unlocking.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>

int main(int argc, char** argv) {
  int rank, *base, word, error;
  MPI_Win win;
  MPI_File file;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_Win_lock_all(0, win);
  MPI_Win_flush(1, win);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) MPI_Recv(0, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE), raise(SIGKILL);
  MPI_Send(0, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
  do {
    MPI_Get(&word, 1, MPI_INT, 1, 0, 1, MPI_INT, win);
    MPI_Error_class(MPI_Win_flush(1, win), &error);
  } while (error == MPI_SUCCESS);
  const int ok = error == MPIX_ERR_PROC_FAILED &&
                 !MPI_File_open(MPI_COMM_SELF, "results", MPI_MODE_CREATE | MPI_MODE_WRONLY,
                                MPI_INFO_NULL, &file) &&
                 !MPI_File_write(file, &word, 1, MPI_INT, MPI_STATUS_IGNORE) &&
                 !MPI_File_close(&file);
  printf("RESULT name=saved_after_death ok=%d\n", ok);
  MPI_Win_unlock_all(win);
  MPI_Finalize();
  return !ok;
}
