// A model that sends its history through a filter of its own, with popen. With an argument, it runs
// a command after each task instead.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  long value = 0;
  MPI_Count step;
  MPIX_State_protect("value", &value, 1, MPI_LONG);
  MPIX_State_restore(MPI_COMM_WORLD, "tide", &step);
  if (step < 0) step = 0;
  printf("from %lld\n", (long long)step);
  FILE* history = popen(argv[1], "w");
  while (step < 400) {
    usleep(10000);
    fprintf(history, "%lld\n", (long long)++step);
    fflush(history);
    MPIX_State_offer(MPI_COMM_WORLD, "tide", step);
    if (step == 150) printf("running %d\n", getpid());
  }
  pclose(history);
  MPI_Finalize();
}
