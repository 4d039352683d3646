/* Each team offers its state 20 times a second, until the file "go" exists. */
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int team, teams, attempt, rank, goes = 0;
  double eta = 0;
  char name[64], mark[64];
  MPI_Count step;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPIX_Team_info(&team, &teams, &attempt);
  sprintf(name, "tide%d", team), sprintf(mark, "started.%d.%d", team, attempt);
  MPIX_State_protect("eta", &eta, 1, MPI_DOUBLE);
  MPIX_State_restore(MPI_COMM_WORLD, name, &step);
  if (rank == 0 && attempt > 1)
    printf("team %d attempt %d found step %lld\n", team, attempt, (long long)step), fflush(stdout);
  if (rank == 0) fclose(fopen(mark, "w"));
  for (step = step < 0 ? 0 : step; !goes; usleep(50000)) {
    eta++, MPIX_State_offer(MPI_COMM_WORLD, name, ++step);
    goes = access("go", F_OK) == 0;
    MPI_Bcast(&goes, 1, MPI_INT, 0, MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
