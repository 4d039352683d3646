// usage: steps N. Prints a line for each step.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  long value = 0;
  MPI_Count step;
  int team, teams, attempt, me;
  char name[16];
  MPIX_Team_info(&team, &teams, &attempt);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  sprintf(name, "tide%d", team);
  MPIX_State_protect("value", &value, 1, MPI_LONG);
  MPIX_State_restore(MPI_COMM_WORLD, name, &step);
  if (step < 0) step = 0;
  fprintf(stderr, "%s from %lld\n", name, (long long)step);
  while (step < atoi(argv[1])) {
    usleep(10000);
    ++step;
    if (me == 0) printf("%lld\n", (long long)step);
    MPIX_State_offer(MPI_COMM_WORLD, name, step);
    if (step == 100) fprintf(stderr, "running %d\n", getpid());
  }
  MPI_Finalize();
}
