/* A rank that polls a flag on its own machine with MPI_Rget_accumulate and MPI_Wait must meanwhile
 * take in a message that it has posted a receive for, and ("revoke") must learn that the window was
 * revoked. "control" polls with a flush instead. */
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
#ifdef __has_include
#if __has_include(<mpi-ext.h>)
#include <mpi-ext.h>
#endif
#endif

int main(int argc, char** argv) {
  static double field[100000];
  int rank, control = 0, revoke = 0, error = 0, ok = 1;
  long *flag, seen = 0, one = 1;
  MPI_Win win;
  MPI_Request halo = MPI_REQUEST_NULL, look;
  alarm(50);
  for (int i = 1; i < argc; i++)
    control |= !strcmp(argv[i], "control"), revoke |= !strcmp(argv[i], "revoke");
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(sizeof(long), sizeof(long), MPI_INFO_NULL, MPI_COMM_WORLD, &flag, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  *flag = 0;
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Win_lock_all(0, win);
  if (rank == 0) {
    if (!revoke) MPI_Irecv(field, 100000, MPI_DOUBLE, 1, 0, MPI_COMM_WORLD, &halo);
    double start = MPI_Wtime();
    while (!seen && !error && (ok = MPI_Wtime() - start < 10)) {
      error = MPI_Rget_accumulate(NULL, 0, MPI_LONG, &seen, 1, MPI_LONG, 0, 0, 1, MPI_LONG,
                                  MPI_NO_OP, win, &look);
      if (!error) error = MPI_Wait(&look, MPI_STATUS_IGNORE);
      if (!error && control) error = MPI_Win_flush(0, win);
    }
    printf("RESULT name=rget_poll ok=%d flag=%ld error=%d polled_s=%.1f\n", ok, seen, error,
           MPI_Wtime() - start);
    MPI_Wait(&halo, MPI_STATUS_IGNORE);
  } else if (rank == 1) {
    usleep(300000);
#ifdef TIDELOCK
    if (revoke) MPIX_Win_revoke(win);
#endif
    if (!revoke) {
      MPI_Send(field, 100000, MPI_DOUBLE, 0, 0, MPI_COMM_WORLD);
      MPI_Accumulate(&one, 1, MPI_LONG, 0, 0, 1, MPI_LONG, MPI_REPLACE, win);
    }
  }
  MPI_Win_unlock_all(win);
  MPI_Win_free(&win);
  MPI_Finalize();
  return !ok;
}
