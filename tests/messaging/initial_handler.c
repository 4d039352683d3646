// Makes a bad call without having set an error handler.
#include "harness/check.h"

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  CHECK_CLASS(MPI_Send(NULL, 0, MPI_INT, -100, 0, MPI_COMM_WORLD), MPI_ERR_RANK);
  puts("returned");
  return MPI_Finalize();
}
