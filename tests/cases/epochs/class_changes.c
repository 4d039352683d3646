// Once a call of an epoch has failed, every later one gives the same error.
// mpiexec -n 3 --machines 3 ./class_changes BIN [control]     control: all windows have one size
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int rank, ok = 1, control = argc > 2, value = 7, *base;
  char command[4096];
  MPI_Win win;
  MPI_Init(&argc, &argv), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(rank == 2 || control ? 64 : 0, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN), MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 2, 0, win), MPI_Win_flush(2, win);
    sprintf(command, "%s/tidelock fault silence --machine 2 --for 5 >&2", argv[1]);
    if (system(command)) MPI_Abort(MPI_COMM_WORLD, 2);
    usleep(300000);
    int put = MPI_Put(&value, 1, MPI_INT, 2, 3, 1, MPI_INT, win),
        first = put ? put : MPI_Win_flush(2, win);
    for (int state = -1; state != MPIX_RANK_LIVE; usleep(10000))
      MPIX_Comm_rank_state(MPI_COMM_WORLD, 2, &state);  // until it is back
    usleep(200000), MPI_Iprobe(0, 0, MPI_COMM_WORLD, &value, MPI_STATUS_IGNORE);
    int unlock = MPI_Win_unlock(2, win);
    printf("RESULT name=class_changes ok=%d put=%d first_error=%d unlock=%d\n",
           ok = first && unlock == first, put, first, unlock);
  }
  MPI_Barrier(MPI_COMM_WORLD), MPI_Win_free(&win), MPI_Finalize();
  return !ok;
}
