// Cycles of an assimilation. Each has a queue of members, whose last task is the analysis. The
// cycle's number is in the State, so a team that starts again goes on with the cycle that it was
// in. With `kill`, rank 0 dies once, in the third cycle.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
int main(int argc, char** argv) {
  int rank, team, teams, attempt;
  double mean = 0;
  MPI_Count cycle, task;
  char queue[32];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPIX_Team_info(&team, &teams, &attempt);
  MPIX_State_protect("mean", &mean, 1, MPI_DOUBLE);
  MPIX_State_restore(MPI_COMM_WORLD, "cycle", &cycle);
  for (cycle = cycle < 0 ? 0 : cycle; cycle < 4;) {
    sprintf(queue, "members%d", (int)cycle);
    while (MPIX_Queue_take(MPI_COMM_WORLD, queue, 3, 8, &task), task != MPIX_TASK_NONE) {
      double result = mean + task;
      int is_done;
      if (argc > 1 && attempt == 1 && cycle == 2 && rank == 0) raise(SIGKILL);
      if (task != MPIX_TASK_LAST) {
        MPIX_Queue_done(MPI_COMM_WORLD, queue, task, &result);
        continue;
      }
      mean = 0;
      for (int i = 0; i < 3; ++i)
        MPIX_Queue_result(queue, i, &result, &is_done), mean += result / 3;
    }
    MPIX_State_save(MPI_COMM_WORLD, "cycle", ++cycle);
  }
  if (rank == 0) printf("mean %.3f\n", mean);
  MPI_Finalize();
}
