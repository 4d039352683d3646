// Ends straight after MPI_Init, without MPI_Finalize: by MPI_Abort if it has an argument.
#include <mpi.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  if (argc > 1) MPI_Abort(MPI_COMM_WORLD, 3);
  return 3;
}
