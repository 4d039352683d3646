// For cut_lines.sh: every rank prints a table of short lines at each step, through a buffered
// stream. The other ranks print while rank 0 computes.
#include <mpi.h>
#include <unistd.h>
#include <iostream>
int main(int argc, char** argv) {
  std::ios::sync_with_stdio(false);
  int me;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  for (int step = 0; step < 4; step++) {
    if (me != 0) usleep(500000);
    for (int cell = 100; cell < 400; cell++)
      std::cout << "rank " << me << " step " << step << " cell " << cell << " depth " << 1234.56
                << "\n";
    MPI_Barrier(MPI_COMM_WORLD);
    usleep(100000);
  }
  MPI_Finalize();
}
