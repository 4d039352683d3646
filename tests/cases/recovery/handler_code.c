/* A user's error handler must be given the failed request's own code when MPI_Waitall, _Waitsome,
 * _Testall or _Testsome fails, not MPI_ERR_IN_STATUS (MPI standard, MPI_Comm_create_errhandler). A
 * handler gets no statuses, so otherwise it cannot tell a dead neighbour in a halo exchange from a
 * bug. Part 1 uses a truncated receive (any MPI). Part 2 kills rank 1; the argument "nokill" leaves
 * it out. mpiexec -n 2 --machines 2      (Open MPI: -n 2 --with-ft ulfm) */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#if __has_include(<mpi-ext.h>)
#include <mpi-ext.h>
#endif

static int seen;
static void note(MPI_Comm* comm, int* code, ...) {
  (void)comm;
  MPI_Error_class(*code, &seen);
}

/* Completes one receive from rank 1 in the given way, and returns the class that the handler saw.
 */
static int complete(int way, MPI_Request* request) {
  MPI_Status status;
  int done = 0, index, error = MPI_SUCCESS;
  seen = MPI_SUCCESS;
  if (way == 0) MPI_Waitall(1, request, &status);
  if (way == 1) MPI_Waitsome(1, request, &done, &index, &status);
  while (way == 2 && !done && !error) error = MPI_Testall(1, request, &done, &status);
  while (way == 3 && !done && !error) error = MPI_Testsome(1, request, &done, &index, &status);
  return seen;
}

int main(int argc, char** argv) {
  int rank, data[4] = {0}, truncated = 0, dead = 0, in_status = 0, kill = argc < 2;
  MPI_Errhandler handler;
  MPI_Request requests[4];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_create_errhandler(note, &handler);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, handler);
  for (int way = 0; way < 4; way++) {
    if (rank == 1) MPI_Send(data, 4, MPI_INT, 0, 0, MPI_COMM_WORLD);
    if (rank != 0) continue;
    MPI_Irecv(data, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, requests);
    truncated += complete(way, requests) == MPI_ERR_TRUNCATE;
    in_status += seen == MPI_ERR_IN_STATUS;
  }
  if (kill && rank == 0)
    for (int way = 0; way < 4; way++)
      MPI_Irecv(data, 1, MPI_INT, 1, 1, MPI_COMM_WORLD, requests + way);
  MPI_Barrier(MPI_COMM_WORLD);
  if (kill && rank == 1) raise(SIGKILL);
  for (int way = 0; kill && rank == 0 && way < 4; way++) {
    dead += complete(way, requests + way) == MPIX_ERR_PROC_FAILED;
    in_status += seen == MPI_ERR_IN_STATUS;
  }
  int ok = rank != 0 || (truncated == 4 && (!kill || dead == 4));
  if (rank == 0)
    printf(
        "RESULT name=handler_code ok=%d saw_truncate=%d/4 saw_proc_failed=%d/%d saw_in_status=%d\n",
        ok, truncated, dead, kill * 4, in_status);
  fflush(stdout);
  MPI_Finalize();
  return !ok;
}
