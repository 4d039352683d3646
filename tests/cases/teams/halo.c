/* Ranks write to each other's windows under locks, and abort at any error, until the file "go"
 * exists. */
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int team, teams, attempt, rank, size, *base, goes = 0;
  char name[64];
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPIX_Team_info(&team, &teams, &attempt);
  MPI_Win_allocate(sizeof(int), sizeof(int), MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  sprintf(name, "started.%d.%d", team, attempt);
  if (rank == 0) fclose(fopen(name, "w"));
  for (int next = (rank + 1) % size; access("go", F_OK) != 0; usleep(20000)) {
    if (MPI_Win_lock(MPI_LOCK_EXCLUSIVE, next, 0, win) ||
        MPI_Put(&goes, 1, MPI_INT, next, 0, 1, MPI_INT, win) || MPI_Win_unlock(next, win))
      MPI_Abort(MPI_COMM_WORLD, 9);
  }
  MPI_Win_free(&win);
  if (rank == 0) printf("team %d is done in attempt %d\n", team, attempt);
  MPI_Finalize();
}
