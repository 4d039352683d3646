// Prints this rank and the number of its program on mpiexec's command line.
#include "harness/check.h"

int main(int argc, char** argv) {
  int rank, flag, *number;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_get_attr(MPI_COMM_WORLD, MPI_APPNUM, (void*)&number, &flag);
  CHECK(flag);
  printf("%d:%d\n", rank, *number);
  return MPI_Finalize();
}
