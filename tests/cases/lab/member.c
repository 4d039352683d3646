/* The guide's loop. Rank 0 prints a line for every tenth step. usage: member MEMBERS STEPS */
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static double eta[1000];

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  const int members = atoi(argv[1]), steps = atoi(argv[2]);
  int rank;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPIX_State_protect("eta", eta, 1000, MPI_DOUBLE);
  for (MPI_Count member, step;;) {
    MPIX_Queue_take(MPI_COMM_WORLD, "members", members, sizeof(double), &member);
    if (member == MPIX_TASK_NONE) break;
    if (member == MPIX_TASK_LAST) continue;
    char name[32];
    snprintf(name, sizeof name, "members/%lld", (long long)member);
    MPIX_State_restore(MPI_COMM_WORLD, name, &step);
    if (step < 0) eta[0] = member, step = 0;
    while (step < steps) {
      eta[0] += 1, usleep(5000), MPI_Barrier(MPI_COMM_WORLD);
      if (++step % 10 == 0 && rank == 0)
        printf("member %lld step %lld\n", (long long)member, (long long)step);
      MPIX_State_offer(MPI_COMM_WORLD, name, step);
    }
    MPIX_Queue_done(MPI_COMM_WORLD, "members", member, eta);
  }
  MPI_Finalize();
}
