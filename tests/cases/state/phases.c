// A spin-up that is offered and then saved, and after it a run that saves by itself. With `plain`,
// the spin-up is only saved.
#include <mpi-ext.h>
#include <mpi.h>
#include <unistd.h>
int main(int argc, char** argv) {
  double eta = 0;
  MPI_Init(&argc, &argv);
  MPIX_State_protect("eta", &eta, 1, MPI_DOUBLE);
  for (MPI_Count step = 1; step < 20; ++step) {
    usleep(20000);
    if (argc == 1) MPIX_State_offer(MPI_COMM_WORLD, "spinup", step);
  }
  MPIX_State_save(MPI_COMM_WORLD, "spinup", 20);
  MPIX_Checkpoint_sync("spinup");
  for (MPI_Count step = 1;; ++step) {
    usleep(200000);
    MPIX_State_save(MPI_COMM_WORLD, "forecast", step);
  }
}
