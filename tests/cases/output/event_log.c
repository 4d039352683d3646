/* The file given to --events blocks, like a stuck file system, or is full. Run by event_log.sh:
 * mpiexec -n 3 --machines 3 --events FILE --timeout 20.
 * Rank 2 is killed, which is one event. The other two each print 4 MB, and then leave a file
 * done.RANK. A log must not stop the ranks or the launcher's time limit, and events that are lost
 * must be mentioned. */
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank;
  char name[32];
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Barrier(MPI_COMM_WORLD);
  sleep(1);
  if (rank == 2) raise(SIGKILL);
  MPI_Barrier(MPI_COMM_WORLD);
  sleep(1);
  for (int line = 0; line < 40000; line++) printf("%99d\n", line);
  snprintf(name, sizeof name, "done.%d", rank);
  fclose(fopen(name, "w"));
  MPI_Finalize();
  return 0;
}
