// Each rank sleeps until the last rank's machine is draining, and then until it is good again.
#include <mpi-ext.h>
#include <stdio.h>

static int health_of(int rank) {
  int health = -1;
  MPIX_Comm_rank_health(MPI_COMM_WORLD, rank, &health);
  return health;
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank = 0;
  int size = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  int error = 0;
  MPI_Error_class(MPIX_Comm_rank_health(MPI_COMM_WORLD, size, &error), &error);
  if (error != MPI_ERR_RANK) MPI_Abort(MPI_COMM_WORLD, 1);

  char* base = NULL;
  MPI_Win win = MPI_WIN_NULL;
  MPI_Win_allocate(1, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  const int stages[] = {MPIX_HEALTH_GOOD, MPIX_HEALTH_DRAINING, MPIX_HEALTH_GOOD};
  MPI_Count events = 0;
  for (int stage = 0; stage < 3; ++stage) {
    while (health_of(size - 1) != stages[stage]) MPIX_Win_await(win, &events);
    printf("stage %d at rank %d:", stage, rank);
    for (int other = 0; other < size; ++other) printf(" %d", health_of(other));
    printf("\n");
    fflush(stdout);
  }
  MPI_Win_free(&win);
  MPI_Finalize();
}
