// The loop of docs/state.md, with errors returned as mpi4py has them, and checked. Rank 0 gathers
// the answer and crashes while it writes it.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

#define CHECK(call) ((call) == MPI_SUCCESS ? 0 : MPI_Abort(MPI_COMM_WORLD, 3))

int main(int argc, char** argv) {
  int rank, has_state = argc == 1;
  double eta = 0, total;
  MPI_Count step = -1;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (has_state) {
    CHECK(MPIX_State_protect("eta", &eta, 1, MPI_DOUBLE));
    CHECK(MPIX_State_restore(MPI_COMM_WORLD, "tide", &step));
  }
  for (step = step < 0 ? 0 : step; step < 10;) {
    eta += 1, ++step;
    if (has_state) CHECK(MPIX_State_offer(MPI_COMM_WORLD, "tide", step));
  }
  CHECK(MPI_Reduce(&eta, &total, 1, MPI_DOUBLE, MPI_SUM, 0, MPI_COMM_WORLD));
  if (rank == 0) {
    usleep(500000);
    raise(SIGSEGV);
    fprintf(fopen("answer", "w"), "%g\n", total);
  }
  MPI_Finalize();
}
