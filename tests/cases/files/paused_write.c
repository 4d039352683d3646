// A holder of a window's lock is paused inside MPI_File_write_at, after the call has confirmed the
// lock. The next holder writes a record, which must stay. It may be told to try again, but only
// within 5 s, and while the pause lasts. With "control" the pause comes before the call, and no
// write may fail. With "window_handler" only the window has an error handler.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>

#include "stop_in_write.h"

static int sleeper;

static void wake_sleeper(int unused) { kill(sleeper, SIGCONT); }

int main(int argc, char** argv) {
  const int control = strcmp(argv[argc - 1], "control") == 0;
  int rank, *base, found = 0, reports = 0, ok = 1;
  MPI_Win win;
  MPI_File file;
  MPI_Init(&argc, &argv);
  if (!control && strcmp(argv[argc - 1], "window_handler") != 0)
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  sleeper = getpid();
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
    signal(SIGALRM, wake_sleeper), alarm(6);
    const double began = MPI_Wtime();
    int error = MPI_File_write_at(file, 0, &rank, 1, MPI_INT, MPI_STATUS_IGNORE);
    const double waited = MPI_Wtime() - began;
    MPI_Error_class(error, &error);
    alarm(0), wake_sleeper(0);
    MPI_Recv(0, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (error == MPIX_ERR_UNREACHABLE && !control)
      error = MPI_File_write_at(file, 0, &rank, 1, MPI_INT, MPI_STATUS_IGNORE);
    ok = MPI_Win_unlock(0, win) == MPI_SUCCESS && !error && reports == 1 && waited < 5;
    printf("RESULT name=paused_write ok=%d error=%d reports=%d waited=%.1f\n", ok, error, reports,
           waited);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) {
    MPI_File_read_at(file, 0, &found, 1, MPI_INT, MPI_STATUS_IGNORE);
    ok = found == 2;
    printf("RESULT name=paused_write ok=%d record_of_rank=%d\n", ok, found);
  }
  MPI_File_close(&file);
  MPI_Win_free(&win);
  MPI_Finalize();
  return !ok;
}
