/* Rank 0 makes the file "tick" after each allreduce, until the file "enough" exists. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  int me, stop = 0;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  while (!stop) {
    stop = access("enough", F_OK) == 0;
    MPI_Allreduce(MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    if (me == 0) fclose(fopen("tick", "w"));
    usleep(10000);
  }
  MPI_Finalize();
}
