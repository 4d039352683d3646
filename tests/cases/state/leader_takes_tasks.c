/* The guide's loop, except that only rank 0 of each team makes the Queue calls, and broadcasts the
   task. With "control" the whole team makes them. */
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm team = MPI_COMM_WORLD, taker = argc > 1 ? team : MPI_COMM_SELF;
  int rank;
  MPI_Comm_rank(team, &rank);
  int takes = rank == 0 || taker == team;
  static double eta[20000];
  char name[40];
  MPIX_State_protect("eta", eta, 20000, MPI_DOUBLE);
  for (MPI_Count storm, step;;) {
    if (takes) MPIX_Queue_take(taker, "storms", 3000, sizeof *eta, &storm);
    MPI_Bcast(&storm, 1, MPI_COUNT, 0, team);
    if (storm == MPIX_TASK_NONE) break;
    if (storm == MPIX_TASK_LAST) continue;
    sprintf(name, "storms/%lld", (long long)storm);
    MPIX_State_restore(team, name, &step);
    for (step = step < 0 ? 0 : step; step < 2; MPIX_State_offer(team, name, ++step))
      for (int i = 0; i < 20000; i++) eta[i] = drand48();
    if (takes) MPIX_Queue_done(taker, "storms", storm, eta);
  }
  MPI_Finalize();
}
