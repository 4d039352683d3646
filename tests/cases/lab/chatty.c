#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int value = 0;
  MPI_Init(&argc, &argv);
  MPIX_State_protect("v", &value, 1, MPI_INT);
  for (int step = 1; step < 600; ++step) {
    printf("private %d\n", step), fflush(stdout);
    usleep(50000);
    MPIX_State_offer(MPI_COMM_WORLD, "run", step);
  }
  MPI_Finalize();
}
