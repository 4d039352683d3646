/* For quiet_alert.sh: the job hangs for good. With "any" all ranks receive from any rank, with
   "finalize" one rank never reaches MPI_Finalize, and with "control" it never reaches a barrier. */
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int me, x;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Barrier(MPI_COMM_WORLD);
  if (me == 0) fclose(fopen("running", "w"));
  if (!strcmp(argv[1], "any"))
    MPI_Recv(&x, 1, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  while (me == 3) pause();
  if (!strcmp(argv[1], "control")) MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
  return 0;
}
