/* Run by relay_restart.sh. Two ranks on two hosts add to each other's windows for 5 s, and say
 * whether they were told that the other has failed. Neither ever does. mpiexec -n 2 */
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank, class = 0;
  long *slot, one = 1;
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &slot, &win)) return 3;
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  puts("ready");
  for (double end = MPI_Wtime() + 5; MPI_Wtime() < end && class != MPIX_ERR_PROC_FAILED;
       usleep(10000)) {
    int error = MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1 - rank, 0, win);
    if (!error)
      MPI_Accumulate(&one, 1, MPI_LONG, 1 - rank, 0, 1, MPI_LONG, MPI_SUM, win),
          error = MPI_Win_unlock(1 - rank, win);
    MPI_Error_class(error, &class);
  }
  puts(class == MPIX_ERR_PROC_FAILED ? "other failed" : "other lives");
  return MPI_Finalize();
}
