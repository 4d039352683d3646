// One sum of the same data on the same ranks, with and without MPI_IN_PLACE, must give the same
// bits. The control compares the blocking form with the nonblocking one.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { kCount = 5000 };
static double mine[kCount], first[kCount], second[kCount];

int main(int argc, char** argv) {
  const int control = strcmp(argv[argc - 1], "control") == 0;
  int rank, differing = 0;
  MPI_Request request;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  srand48(rank);
  for (int i = 0; i < kCount; ++i) second[i] = mine[i] = drand48() / 3;
  MPI_Allreduce(mine, first, kCount, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  MPI_Iallreduce(control ? mine : MPI_IN_PLACE, second, kCount, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD,
                 &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  for (int i = 0; i < kCount; ++i) differing += first[i] != second[i];
  if (rank == 0) printf("RESULT name=in_place_bits ok=%d differing=%d\n", !differing, differing);
  MPI_Finalize();
  return differing != 0;
}
