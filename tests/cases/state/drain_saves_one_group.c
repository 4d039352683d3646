/* A team of two groups, as in a coupled model. Each offers its own name. With "control" the team is
 * one group. */
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank, team, teams, attempt;
  static double eta[1000];
  MPI_Count step;
  MPI_Comm group;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPIX_Team_info(&team, &teams, &attempt);
  int is_ice = argc == 1 && rank >= 2;
  const char* name = is_ice ? "ice" : "ocean";
  MPI_Comm_split(MPI_COMM_WORLD, is_ice, rank, &group);
  MPIX_State_protect("eta", eta, 1000, MPI_DOUBLE);
  MPIX_State_restore(group, name, &step);
  if (attempt > 1) printf("%s=%lld\n", name, (long long)step);
  if (step < 0) step = 0;
  while (attempt == 1) {
    usleep(10000), eta[0] = ++step;
    MPIX_State_offer(group, name, step);
    if (step == 250 && rank == 0) printf("running\n"), fflush(stdout);
  }
  MPI_Finalize();
}
