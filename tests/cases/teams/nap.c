/* Marks its start with a file, and ends once the file "go" or "go.TEAM" exists. */
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int team, teams, attempt, rank, goes = 0;
  char name[64];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPIX_Team_info(&team, &teams, &attempt);
  MPI_Barrier(MPI_COMM_WORLD);
  sprintf(name, "started.%d.%d", team, attempt);
  if (rank == 0) fclose(fopen(name, "w"));
  sprintf(name, "go.%d", team);
  while (!goes) {
    usleep(50000);
    goes = access("go", F_OK) == 0 || access(name, F_OK) == 0;
    MPI_Bcast(&goes, 1, MPI_INT, 0, MPI_COMM_WORLD);
  }
  if (rank == 0) printf("team %d is done in attempt %d\n", team, attempt);
  MPI_Finalize();
}
