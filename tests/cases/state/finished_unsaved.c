// The loop of docs/state.md, for 200 steps of 30 ms. At the step argv[2] it makes the file
// argv[1]/nearly.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char** argv) {
  char nearly[500];
  long field = 0, at = atol(argv[2]);
  MPI_Count step;
  MPI_Init(&argc, &argv);
  sprintf(nearly, "%s/nearly", argv[1]);
  MPIX_State_protect("field", &field, 1, MPI_LONG);
  MPIX_State_restore(MPI_COMM_WORLD, "tide", &step);
  printf("restored %lld\n", (long long)step), fflush(stdout);
  if (step < 0) step = 0;
  while (step < 200) {
    usleep(30000), field++;
    if (step == at) fclose(fopen(nearly, "w"));
    MPIX_State_offer(MPI_COMM_WORLD, "tide", ++step);
  }
  MPI_Finalize();
  if (argc > 3) sleep(atoi(argv[3]));  // writing its results takes this long
  printf("finished %ld\n", field);
}
