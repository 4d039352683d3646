/* Like a model that writes HDF5: it locks its file, and aborts if it cannot. Attempt 1 works until
 * it is ended. */
#include <fcntl.h>
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <sys/file.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int team, teams, attempt;
  char name[64];
  MPI_Init(&argc, &argv);
  MPIX_Team_info(&team, &teams, &attempt);
  sprintf(name, "field.%d", team);
  if (flock(open(name, O_CREAT | O_RDWR, 0600), LOCK_EX | LOCK_NB) != 0)
    MPI_Abort(MPI_COMM_WORLD, 7);
  sprintf(name, "started.%d.%d", team, attempt);
  fclose(fopen(name, "w"));
  while (attempt == 1 && access("go", F_OK) != 0) usleep(50000);
  printf("team %d is done in attempt %d\n", team, attempt);
  MPI_Finalize();
}
