// Two components of one rank each. One saves at every step, and the other only once.
#include <mpi-ext.h>
#include <mpi.h>
#include <unistd.h>
int main(int argc, char** argv) {
  double field = 0;
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPIX_State_protect("field", &field, 1, MPI_DOUBLE);
  for (MPI_Count step = 1; step <= 60; ++step) {
    usleep(200000);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0 || step == 1) MPIX_State_save(MPI_COMM_SELF, rank == 0 ? "ocean" : "ice", step);
  }
  MPI_Finalize();
}
