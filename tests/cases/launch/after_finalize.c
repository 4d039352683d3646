/* For after_finalize.sh: the program sets no error handler, and rank 0 writes its results after
   MPI_Finalize. With "machine" its machine crashes before it has, and with "rank" only the process
   does. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int me;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Finalize();
  if (me != 0) return 0;
  usleep(500000);
  kill(strcmp(argv[1], "machine") ? getpid() : 0, SIGKILL);
  puts("results written");
  return 0;
}
