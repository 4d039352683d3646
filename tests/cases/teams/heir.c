/* Team 0 saves a name and ends with 0. Team 1 saves that name 4 s later. */
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int team, teams, attempt, value = 1;
  MPI_Init(&argc, &argv);
  MPIX_Team_info(&team, &teams, &attempt);
  MPIX_State_protect("v", &value, 1, MPI_INT);
  if (team == 1) {
    while (access("ended.0", F_OK)) usleep(50000);
    sleep(4);
  }
  MPIX_State_save(MPI_COMM_WORLD, "run", team + 1);
  printf("team %d saved\n", team);
  MPI_Finalize();
}
