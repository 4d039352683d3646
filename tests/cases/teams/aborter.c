/* Once the file "go" exists, attempt 1 aborts with 7. Later attempts end well, unless ALWAYS is
 * set. */
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int team, teams, attempt;
  MPI_Init(&argc, &argv);
  MPIX_Team_info(&team, &teams, &attempt);
  fclose(fopen("started", "w"));
  while (access("go", F_OK) != 0) usleep(50000);
  if (attempt == 1 || getenv("ALWAYS")) MPI_Abort(MPI_COMM_WORLD, 7);
  MPI_Finalize();
}
