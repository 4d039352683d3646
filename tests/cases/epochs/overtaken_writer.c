// A rank nests exclusive locks on all the others, in ascending order, and is paused once, for just
// over 3 s, after the first. The others go ahead under MPI_Win_lock_all, and read that first target
// when the pause is over. No call may then take 5 s. With `control`, the writer sleeps for that
// long instead, and is not paused.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { WRITER, FIRST };

int main(int argc, char** argv) {
  int rank, size, pid = getpid(), control = argc > 1 && !strcmp(argv[1], "control");
  long *cell, value = 1;
  double waited = 0;
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Win_allocate(sizeof(long), sizeof(long), MPI_INFO_NULL, MPI_COMM_WORLD, &cell, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  if (rank == WRITER) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, FIRST, 0, win), MPI_Win_flush(FIRST, win);
  MPI_Bcast(&pid, 1, MPI_INT, WRITER, MPI_COMM_WORLD);
  if (rank == WRITER) {
    control ? usleep(3200000) : raise(SIGSTOP);
    int last = FIRST;
    while (last + 1 < size && MPI_Win_lock(MPI_LOCK_EXCLUSIVE, last + 1, 0, win) == MPI_SUCCESS)
      last++;
    for (int target = FIRST; target <= last; target++)
      MPI_Put(&value, 1, MPI_LONG, target, 0, 1, MPI_LONG, win);
    for (int target = FIRST; target <= last; target++) MPI_Win_unlock(target, win);
  } else if (rank != FIRST) {
    MPI_Win_lock_all(0, win);
    usleep(200000), kill(pid, SIGCONT), usleep(200000);
    double began = MPI_Wtime();
    MPI_Get(&value, 1, MPI_LONG, FIRST, 0, 1, MPI_LONG, win);
    MPI_Win_unlock_all(win);
    waited = MPI_Wtime() - began;
  }
  MPI_Allreduce(MPI_IN_PLACE, &waited, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
  if (rank == WRITER)
    printf("RESULT name=overtaken_writer ok=%d waited=%.1f\n", waited < 5, waited);
  MPI_Win_free(&win);
  MPI_Finalize();
  return waited >= 5;
}
