/* For scancel_signal.sh: every rank catches the signal whose number is the argument, and works on
 * for 6 s. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static volatile sig_atomic_t caught;
static void note(int number) { caught = 1; }
int main(int argc, char** argv) {
  int me, all;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  signal(atoi(argv[1]), note);
  MPI_Barrier(MPI_COMM_WORLD);
  if (me == 0) fclose(fopen("running", "w"));
  for (int step = 0; step < 60; step++) {
    usleep(100000);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  all = caught;
  MPI_Allreduce(MPI_IN_PLACE, &all, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  if (me == 0) printf("caught=%d\n", all);
  MPI_Finalize();
  return 0;
}
