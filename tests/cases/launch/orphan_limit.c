/* Steps for 15 s, and notes each second in a file. Run by orphan_limit.sh.
 * mpiexec -n 2 --host 127.0.0.2,127.0.0.3 --timeout 4 orphan_limit FILE */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int second = 0; second <= 15; second++) {
    MPI_Barrier(MPI_COMM_WORLD);
    FILE* file = rank == 0 ? fopen(argv[1], "w") : NULL;
    if (file) fprintf(file, "%d\n", second), fclose(file);
    sleep(1);
  }
  return MPI_Finalize();
}
