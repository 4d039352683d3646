// Three coupled components, each with a communicator, a name and a rank on every machine. They
// exchange at each step, and then offer. usage: coupled_turns MEGABYTES MILLISECONDS STEPS Prints
// the step of each component's last save, or -1.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char** argv) {
  const char* names[] = {"ocean", "ice", "waves"};
  const MPI_Count cells = atol(argv[1]) * 125000;
  double *field = calloc(cells, sizeof *field), flux = 0;
  int rank;
  MPI_Comm component;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_split(MPI_COMM_WORLD, rank % 3, rank, &component);
  MPIX_State_protect("field", field, cells, MPI_DOUBLE);
  for (MPI_Count step = 1; step <= atol(argv[3]); ++step) {
    usleep(1000 * atoi(argv[2]));
    field[step] = step;
    MPI_Allreduce(MPI_IN_PLACE, &flux, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    MPIX_State_offer(component, names[rank % 3], step);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
  for (int i = 0; i < 3 && rank == 0; ++i) {
    MPI_Count bytes = 0, step;
    printf("%ld ", MPIX_State_read(names[i], 0, "field", 0, NULL, &bytes, &step) == MPI_SUCCESS
                       ? (long)step
                       : -1);
  }
  MPI_Finalize();
}
