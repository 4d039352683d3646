// With "save", takes the one task, saves it at step 7, and ends without a result.
// With "finish", takes it, prints the step that it restores, and finishes the queue.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int level = 1;
  MPI_Count task, step;
  MPIX_State_protect("level", &level, 1, MPI_INT);
  MPIX_Queue_take(MPI_COMM_WORLD, "storms", 1, 0, &task);
  MPIX_State_restore(MPI_COMM_WORLD, "storms/0", &step);
  printf("%lld\n", (long long)step);
  if (strcmp(argv[1], "save") == 0) {
    MPIX_State_save(MPI_COMM_WORLD, "storms/0", 7);
    MPIX_Checkpoint_sync("storms/0");
  } else {
    MPIX_Queue_done(MPI_COMM_WORLD, "storms", task, NULL);
    while (task != MPIX_TASK_NONE) MPIX_Queue_take(MPI_COMM_WORLD, "storms", 1, 0, &task);
  }
  MPI_Finalize();
}
