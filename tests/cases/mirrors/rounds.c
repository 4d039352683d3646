// Runs three rounds of five tasks from one queue's name, which it drops after each round.
// "early" leaves the loop at the last task. "asks" goes on to MPIX_TASK_NONE as the guide does, but
// asks MPIX_Queue_info whether the drop has worked. "plain" does neither.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>

int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
  for (long round = 0; round < 3; round++) {
    int done = 0, bytes;
    for (MPI_Count task, tasks;
         MPIX_Queue_take(MPI_COMM_WORLD, "q", 5, sizeof round, &task), task != MPIX_TASK_NONE;) {
      if (task != MPIX_TASK_LAST) {
        MPIX_Queue_done(MPI_COMM_WORLD, "q", task, &round), done++;
        continue;
      }
      if (rank == 0) MPIX_Checkpoint_drop("q");
      if (rank == 0 && !strcmp(argv[1], "asks")) MPIX_Queue_info("q", &tasks, &bytes);
      MPI_Barrier(MPI_COMM_WORLD);
      if (!strcmp(argv[1], "early")) break;
    }
    if (rank == 0) printf("%d ", done);
  }
  MPI_Finalize();
}
