/* A rank dies just after MPI_Init, and the others set their error handler only after reading their
   input for 2 s. The job must go on, as it does when they set it at once (argument "control").
   With "communicates" two of them exchange a message first, and read for 20 s. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int me, x, control = argc > 1 && !strcmp(argv[1], "control");
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  if (me == 3) raise(SIGKILL);
  const int communicates = argc > 1 && !strcmp(argv[1], "communicates");
  if (communicates && me < 2)
    MPI_Sendrecv(&me, 1, MPI_INT, !me, 1, &x, 1, MPI_INT, !me, 1, MPI_COMM_WORLD,
                 MPI_STATUS_IGNORE);
  if (!control) sleep(communicates ? 20 : 2);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  int error = MPI_Recv(&x, 1, MPI_INT, 3, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (me == 0) printf("RESULT name=late_handler ok=%d\n", error != MPI_SUCCESS);
  MPI_Finalize();
  return 0;
}
