// Takes one task of five, and finalizes.
#include <mpi-ext.h>
#include <mpi.h>

int main(int argc, char** argv) {
  MPI_Count task;
  MPI_Init(&argc, &argv);
  MPIX_Queue_take(MPI_COMM_WORLD, "q", 5, 8, &task);
  MPI_Finalize();
}
