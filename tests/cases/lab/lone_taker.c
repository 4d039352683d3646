/* Rank 0 takes tasks for its team, and tells the others. All offer the task's state, and then spend
 * 4 s on its output. */
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank;
  double sum = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const MPI_Comm taker = argc > 1 ? MPI_COMM_WORLD : rank == 0 ? MPI_COMM_SELF : MPI_COMM_NULL;
  MPIX_State_protect("sum", &sum, 1, MPI_DOUBLE);
  for (MPI_Count member, step;;) {
    if (taker != MPI_COMM_NULL) MPIX_Queue_take(taker, "members", 6, sizeof sum, &member);
    MPI_Bcast(&member, 1, MPI_COUNT, 0, MPI_COMM_WORLD);
    if (member == MPIX_TASK_NONE) break;
    if (member == MPIX_TASK_LAST) continue;
    char name[32];
    snprintf(name, sizeof name, "members/%lld", (long long)member);
    MPIX_State_restore(MPI_COMM_WORLD, name, &step);
    for (step = step < 0 ? 1 : step + 1; step <= 200; step++)
      sum += 1, usleep(5000), MPIX_State_offer(MPI_COMM_WORLD, name, step);
    if (rank == 0) puts("output");
    sleep(4);
    if (taker != MPI_COMM_NULL) MPIX_Queue_done(taker, "members", member, &sum);
  }
  MPI_Finalize();
}
