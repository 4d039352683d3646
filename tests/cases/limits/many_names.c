/* A team saves 8 bytes under each of NAMES names. Its last rank's machine then crashes, or only
   that rank is killed. The next attempt restores the first and the last name.   usage: many_names
   NAMES crash|kill */
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char** argv) {
  const long names = atol(argv[1]);
  int rank, size, team, teams, attempt, wrong = 0;
  long value;
  char name[32];
  MPI_Count step;
  MPI_Init(NULL, NULL), MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &size),
      MPIX_Team_info(&team, &teams, &attempt);
  MPIX_State_protect("value", &value, 1, MPI_LONG);
  for (value = 0; attempt == 1 && value < names; value++)
    sprintf(name, "n%ld", value), MPIX_State_save(MPI_COMM_WORLD, name, value);
  if (attempt == 1 && rank == size - 1) *argv[2] == 'c' ? kill(0, SIGKILL) : raise(SIGKILL);
  MPI_Barrier(MPI_COMM_WORLD);
  const double began = MPI_Wtime();
  for (long i = 0; i < names; i += names - 1)
    sprintf(name, "n%ld", i), MPIX_State_restore(MPI_COMM_WORLD, name, &step),
        wrong += step != i || value != i;
  if (rank == 0)
    printf("restored wrong=%d seconds=%.0f\n", wrong, MPI_Wtime() - began), fflush(stdout);
  return MPI_Finalize();
}
