/* Rounds of one queue, which rank 0 drops between two barriers. Each round has another number of
 * tasks, or with an argument the same. */
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
int main(int argc, char** argv) {
  int rank;
  MPI_Init(0, 0), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int round = 0; round < 40; round++) {
    for (MPI_Count task = 0; task != MPIX_TASK_NONE;) {
      MPIX_Queue_take(MPI_COMM_SELF, "q", argc > 1 ? 8 : 8 + round % 3, 8, &task);
      if (task >= 0) MPIX_Queue_done(MPI_COMM_SELF, "q", task, &task);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) MPIX_Checkpoint_drop("q");
    MPI_Barrier(MPI_COMM_WORLD);
  }
  if (rank == 0) puts("all rounds");
  return MPI_Finalize();
}
