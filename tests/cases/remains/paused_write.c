// A holder of a window's lock is paused inside MPI_File_write_at, after the call has confirmed the
// lock. The next holder writes a record, which must stay. It may be told to try again, but only
// while the pause lasts. With "control" the pause comes before the call.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>

#include "stop_in_write.h"

int main(int argc, char** argv) {
  const int control = strcmp(argv[argc - 1], "control") == 0;
  int rank, sleeper = getpid(), *base, found = 2, reports;
  MPI_Win win;
  MPI_File file;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Bcast(&sleeper, 1, MPI_INT, 1, MPI_COMM_WORLD);
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_File_open(MPI_COMM_WORLD, "record",
                MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE, MPI_INFO_NULL, &file);
  if (rank == 1) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win), MPI_Win_flush(0, win);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) {
    if (control) raise(SIGSTOP);
    stop_in_next_write = !control;
    MPI_File_write_at(file, 0, &rank, 1, MPI_INT, MPI_STATUS_IGNORE);
    MPI_Win_unlock(0, win);
    MPI_Send(0, 0, MPI_INT, 2, 0, MPI_COMM_WORLD);
  } else if (rank == 2) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    MPIX_Win_reclaim_count(win, 0, &reports);
    int error = MPI_File_write_at(file, 0, &rank, 1, MPI_INT, MPI_STATUS_IGNORE);
    MPI_Error_class(error, &error);
    kill(sleeper, SIGCONT);
    MPI_Recv(0, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (error == MPIX_ERR_UNREACHABLE)
      MPI_File_write_at(file, 0, &rank, 1, MPI_INT, MPI_STATUS_IGNORE);
    MPI_Win_unlock(0, win);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) {
    found = 0;
    MPI_File_read_at(file, 0, &found, 1, MPI_INT, MPI_STATUS_IGNORE);
    printf("RESULT name=paused_write ok=%d record_of_rank=%d\n", found == 2, found);
  }
  MPI_File_close(&file);
  MPI_Win_free(&win);
  MPI_Finalize();
  return found != 2;
}
