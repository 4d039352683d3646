/* The guide's loop, with the name of a member's state given as a format. usage: named_task FORMAT
 * MEMBERS STEPS */
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  const int members = atoi(argv[2]), steps = atoi(argv[3]);
  int rank;
  double sum;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPIX_State_protect("sum", &sum, 1, MPI_DOUBLE);
  for (MPI_Count member, step;;) {
    MPIX_Queue_take(MPI_COMM_WORLD, "members", members, sizeof sum, &member);
    if (member == MPIX_TASK_NONE) break;
    if (member == MPIX_TASK_LAST) {
      for (int i = 0, done; i < members && rank == 0; i++)
        MPIX_Queue_result("members", i, &sum, &done), printf("result %.0f\n", sum);
      continue;
    }
    if (rank == 0) printf("took %d\n", (int)member);
    char name[32];
    snprintf(name, sizeof name, argv[1], (int)member);
    MPIX_State_restore(MPI_COMM_WORLD, name, &step);
    if (step < 0) sum = 0, step = 0;
    while (step < steps) {
      sum += member + 1, usleep(5000), MPI_Barrier(MPI_COMM_WORLD);
      MPIX_State_offer(MPI_COMM_WORLD, name, ++step);
      if (step == steps / 2 && rank == 0) puts("half way");
    }
    MPIX_Queue_done(MPI_COMM_WORLD, "members", member, &sum);
  }
  MPI_Finalize();
}
