/* For crash_behind_cut.sh and crash_in_cut.sh, on two ranks. The machine of rank 1, or with an
 * argument of rank 0, crashes when the file "go" appears. The other prints how its receive failed,
 * and how long after. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int me, x, victim = argc > 1 ? 0 : 1;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Barrier(MPI_COMM_WORLD);
  fclose(fopen("ready", "w"));
  while (access("go", F_OK)) usleep(1000);
  if (me == victim) kill(0, SIGKILL);
  double start = MPI_Wtime();
  MPI_Error_class(MPI_Recv(&x, 1, MPI_INT, victim, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE), &x);
  printf("class=%d seconds=%.0f\n", x, MPI_Wtime() - start);
  MPI_Finalize();
  return 0;
}
