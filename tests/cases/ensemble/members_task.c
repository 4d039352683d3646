// Takes the one task, and prints the steps that it restores: the task's, and that of a name that
// only looks like a task's. With "save", it then saves both at step 7, and ends without a result.
// With "finish", it finishes the queue. With "drop", it drops the queue, and must be refused one
// whose tasks would have a member's names. Only the first rank makes Queue calls.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int level = 1, rank;
  MPI_Count task, step, own_step;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (strcmp(argv[1], "drop") == 0) {
    if (rank == 0) MPIX_Checkpoint_drop("storms");
    MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
    int error_class;
    MPI_Error_class(MPIX_Queue_take(MPI_COMM_SELF, "#a/restart", 1, 0, &task), &error_class);
    MPI_Finalize();
    return error_class != MPI_ERR_ARG;
  }
  MPIX_State_protect("level", &level, 1, MPI_INT);
  if (rank == 0) MPIX_Queue_take(MPI_COMM_SELF, "storms", 1, 0, &task);
  MPIX_State_restore(MPI_COMM_WORLD, "storms/0", &step);
  MPIX_State_restore(MPI_COMM_WORLD, "restart/0", &own_step);
  if (rank == 0) printf("%lld %lld\n", (long long)step, (long long)own_step);
  if (strcmp(argv[1], "save") == 0) {
    MPIX_State_save(MPI_COMM_WORLD, "storms/0", 7);
    MPIX_State_save(MPI_COMM_WORLD, "restart/0", 7);
    MPIX_Checkpoint_sync("storms/0");
    MPIX_Checkpoint_sync("restart/0");
  } else if (rank == 0) {
    MPIX_Queue_done(MPI_COMM_SELF, "storms", task, NULL);
    while (task != MPIX_TASK_NONE) MPIX_Queue_take(MPI_COMM_SELF, "storms", 1, 0, &task);
  }
  MPI_Finalize();
}
