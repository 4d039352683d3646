/* See never_connected.sh. Once the file "cut" exists, ranks 1 and 2 exchange a message. With an
 * argument they also do so before. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

static int exchange(int me) {
  return me == 0 ? 0
                 : MPI_Sendrecv_replace(&me, 1, MPI_INT, 3 - me, 0, 3 - me, 0, MPI_COMM_WORLD,
                                        MPI_STATUS_IGNORE);
}

int main(int argc, char** argv) {
  int me;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  if (argc > 1) exchange(me);
  if (me == 1) fclose(fopen("running", "w"));
  while (access("cut", F_OK)) usleep(10000);
  double start = MPI_Wtime();
  int error = exchange(me);
  if (me == 1) printf("waited %.0f s for error %d\n", MPI_Wtime() - start, error);
  return MPI_Finalize();
}
