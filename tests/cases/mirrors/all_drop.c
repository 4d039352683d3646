// In each round the ranks finish a queue, and then every rank drops it.
// With "control", they save a checkpoint and all drop that.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>

int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (long round = 1; round <= 100; round++) {
    char name[32];
    sprintf(name, "round-%ld", round);
    if (rank == 0) printf("round %ld\n", round), fflush(stdout);
    if (argc > 1) {
      MPIX_State_protect("round", &round, 1, MPI_LONG);
      MPIX_State_save(MPI_COMM_WORLD, name, round);
      MPIX_Checkpoint_sync(name);
    } else {
      for (MPI_Count task;
           MPIX_Queue_take(MPI_COMM_SELF, name, 8, sizeof round, &task), task != MPIX_TASK_NONE;)
        MPIX_Queue_done(MPI_COMM_SELF, name, task, &round);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    MPIX_Checkpoint_drop(name);
  }
  MPI_Finalize();
}
