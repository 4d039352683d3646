/* The model makes its communicator anew every 300 steps of 10 ms, as after a regridding. With
 * "control" it keeps the first. */
#include <mpi-ext.h>
#include <mpi.h>
#include <unistd.h>
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  static double eta[1000];
  MPI_Comm grid;
  MPI_Comm_dup(MPI_COMM_WORLD, &grid);
  MPIX_State_protect("eta", eta, 1000, MPI_DOUBLE);
  for (int step = 1; step <= 2000; step++) {
    usleep(10000), eta[0] = step;
    if (step % 300 == 0 && argc == 1) MPI_Comm_free(&grid), MPI_Comm_dup(MPI_COMM_WORLD, &grid);
    MPIX_State_offer(grid, "tide", step);
  }
  MPI_Finalize();
}
