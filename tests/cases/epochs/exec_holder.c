// A rank replaces itself by exec while it holds a lock, as a program that restarts itself might.
// The next rank must get the lock within 5 s, with a report. Another execs after MPI_Finalize, and
// must be left alone. With "control" the holder exits.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int rank, count;
  long *cell, one = 1;
  MPI_Win win;
  if (strcmp(argv[argc - 1], "after") == 0) return usleep(1500000), puts("RESULT ok=1") < 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &cell, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  if (rank == 1) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    MPI_Put(&one, 1, MPI_LONG, 0, 0, 1, MPI_LONG, win);
    MPI_Win_flush_local(0, win);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1 && strcmp(argv[argc - 1], "control") != 0) execlp("sleep", "sleep", "7", NULL);
  if (rank == 1) _exit(0);
  const double began = MPI_Wtime();
  const int told = MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win) == MPIX_ERR_LOCK_RECLAIMED;
  const double waited = MPI_Wtime() - began;
  MPIX_Comm_ack_failed(MPI_COMM_WORLD, 1, &count);
  MPI_Finalize();
  if (told && waited < 5) execl("/proc/self/exe", argv[0], "after", NULL);
  printf("RESULT name=exec_holder ok=0 told=%d waited=%.1fs\n", told, waited);
  return 1;
}
