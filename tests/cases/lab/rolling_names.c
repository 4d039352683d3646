// Puts the step into the name of its restart, as models do with files: it saves the new one, and
// only then drops the old. With `sync`, it also waits for the disk before the drop.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char** argv) {
  static double eta[100000];
  int rank;
  char name[2][32];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPIX_State_protect("eta", eta, 100000, MPI_DOUBLE);
  for (MPI_Count step = 1;; ++step) {
    usleep(1000 * atoi(argv[1]));
    eta[0] = step;
    sprintf(name[0], "restart.%ld", (long)step - 1);
    sprintf(name[1], "restart.%ld", (long)step);
    MPIX_State_save(MPI_COMM_WORLD, name[1], step);
    if (rank != 0) continue;
    if (argc > 2) MPIX_Checkpoint_sync(name[1]);
    MPIX_Checkpoint_drop(name[0]);
    printf("saved %ld\n", (long)step), fflush(stdout);
  }
}
