/* Each team saves step 7 once, and waits for the file "go". A later attempt says what it found. */
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int team, teams, attempt, rank, goes = 0, count = argc > 1 ? atoi(argv[1]) : 1000;
  double* eta = malloc(count * sizeof *eta);
  char name[64];
  MPI_Count step;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPIX_Team_info(&team, &teams, &attempt);
  for (int i = 0; i < count; i++) eta[i] = drand48();
  sprintf(name, "tide%d", team);
  MPIX_State_protect("eta", eta, count, MPI_DOUBLE);
  MPIX_State_restore(MPI_COMM_WORLD, name, &step);
  if (rank == 0 && attempt > 1)
    printf("team %d attempt %d found step %lld\n", team, attempt, (long long)step), fflush(stdout);
  if (step < 0) MPIX_State_save(MPI_COMM_WORLD, name, 7);
  sprintf(name, "started.%d.%d", team, attempt);
  if (rank == 0) fclose(fopen(name, "w"));
  while (!goes) {
    usleep(100000);
    goes = access("go", F_OK) == 0;
    MPI_Bcast(&goes, 1, MPI_INT, 0, MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
