// A model that catches SIGTERM around its loop, saves, puts the old handler back and ends with 0.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
static volatile sig_atomic_t asked;
static void note(int signal) { asked = 1; }
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  long value = 0;
  MPI_Count step;
  int me, stop = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPIX_State_protect("value", &value, 1, MPI_LONG);
  MPIX_State_restore(MPI_COMM_WORLD, "tide", &step);
  if (step < 0) step = 0;
  struct sigaction own = {.sa_handler = note}, old;
  sigaction(SIGTERM, &own, &old);
  while (step < 300 && !stop) {
    usleep(10000);
    MPIX_State_offer(MPI_COMM_WORLD, "tide", ++step);
    if (step == 50) printf("running %d\n", getpid());
    stop = asked;
    MPI_Allreduce(MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  }
  if (argc < 2) sigaction(SIGTERM, &old, NULL);
  if (me == 0) printf("reached %lld\n", (long long)step);
  MPI_Finalize();
}
