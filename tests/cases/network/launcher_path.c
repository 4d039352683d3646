/* One host's path to the launcher's host, which runs no rank, starts to lose large packets, as a
 * login node with another MTU does. Run by launcher_path.sh: mpiexec -n 2 --hostfile H
 * --launcher-exec ... The ranks keep in step and print a line each step, for about 5 s, then each
 * leaves a file done.RANK. They finish if that path is cut altogether (the script's "cut"), so they
 * should finish here too. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank;
  char name[32];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Barrier(MPI_COMM_WORLD);
  puts("ready");
  sleep(2);
  for (int step = 0; step < 1000; step++) {
    printf("%1999d\n", step);
    MPI_Barrier(MPI_COMM_WORLD);
    usleep(2000);
  }
  MPI_Finalize();
  snprintf(name, sizeof name, "done.%d", rank);
  fclose(fopen(name, "w"));
  return 0;
}
