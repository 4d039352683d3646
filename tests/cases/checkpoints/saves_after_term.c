// Offers at every fourth step, and saves at the others. With an argument it only offers.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int team, teams, attempt;
  long step = 0;
  char name[20];
  MPI_Init(&argc, &argv);
  MPIX_Team_info(&team, &teams, &attempt);
  sprintf(name, "run%d", team);
  MPIX_State_protect("step", &step, 1, MPI_LONG);
  for (;; usleep(10000)) {
    (++step % 4 && argc == 1 ? MPIX_State_save : MPIX_State_offer)(MPI_COMM_WORLD, name, step);
    if (step == 20) fclose(fopen(name, "w"));
  }
}
