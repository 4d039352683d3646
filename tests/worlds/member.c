// A rank of a later world: see stage.cpp, which is all the engine that it has.
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank, size, heard = -1;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Status status;
  MPI_Sendrecv(&rank, 1, MPI_INT, (rank + 1) % size, 0, &heard, 1, MPI_INT, MPI_ANY_SOURCE, 0,
               MPI_COMM_WORLD, &status);
  printf("rank %d of %d heard %d from %d\n", rank, size, heard, status.MPI_SOURCE);
  fflush(stdout);
  _exit(0);  // MPI_Finalize would wait for an engine
}
