// Ranks 2 to 5 loop over MPI_Win_lock_all epochs on rank 0 that overlap, each of as many
// milliseconds as the argument says. Rank 1 must get the exclusive lock all the same. With
// "control" they take their shared locks with MPI_Win_lock. With "brief" they stop after 4 s, and
// rank 1 must have had its lock by then.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static void starved(int s) { printf("RESULT name=starved_lock ok=0\n"), fflush(stdout), _exit(1); }

int main(int c, char** v) {
  const int control = !strcmp(v[c - 1], "control"), length = atoi(v[1]) * 1000;
  const int brief = c > 2 && !strcmp(v[2], "brief");
  int rank;
  long *cell, stop = 0;
  MPI_Win win;
  MPI_Init(&c, &v);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &cell, &win);
  *cell = 0;
  MPI_Barrier(MPI_COMM_WORLD);
  const double end = MPI_Wtime() + 4;
  if (rank == 1) {
    for (int i = 2; i < 6; i++) MPI_Recv(0, 0, MPI_BYTE, i, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    signal(SIGALRM, starved), alarm(12);
    stop = 1;
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    MPI_Put(&stop, 1, MPI_LONG, 0, 0, 1, MPI_LONG, win);
    MPI_Win_unlock(0, win);
    alarm(0), printf("RESULT name=starved_lock ok=%d\n", !brief || MPI_Wtime() < end - 0.5);
  } else if (rank > 1) {
    usleep(length / 4 * (rank - 2));
    for (int epochs = 0; !stop && (!brief || MPI_Wtime() < end); epochs++) {
      control ? MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, win) : MPI_Win_lock_all(0, win);
      MPI_Get(&stop, 1, MPI_LONG, 0, 0, 1, MPI_LONG, win);
      MPI_Win_flush(0, win);
      if (epochs == 0) MPI_Send(0, 0, MPI_BYTE, 1, 0, MPI_COMM_WORLD);
      usleep(length);
      control ? MPI_Win_unlock(0, win) : MPI_Win_unlock_all(win);
    }
  }
  MPI_Win_free(&win);
  return MPI_Finalize();
}
