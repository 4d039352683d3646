// After its time loop it writes output for 2 s, deletes its restart, and ends with 0.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char** argv) {
  double eta = 0;
  MPI_Count step;
  MPI_Init(&argc, &argv);
  MPIX_State_protect("eta", &eta, 1, MPI_DOUBLE);
  MPIX_State_restore(MPI_COMM_WORLD, "tide", &step);
  if (step < 0) puts("initialize"), step = 0;
  while (step < 20) usleep(20000), MPIX_State_offer(MPI_COMM_WORLD, "tide", ++step);
  puts("writing"), fflush(stdout);
  sleep(2);
  MPIX_Checkpoint_drop("tide");
  MPI_Finalize();
  puts("finished");
}
