/* The recipe of the guide's time-stepping model, with four working ranks and spares. If all the
 * working ranks die together, nobody finishes the run and no survivor is told, so the job must not
 * exit with 0. See lost_group.sh. */
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>

enum { TILES = 4, STEPS = 200 };
static double height;
static int rank, tile;
static const char* fault;

static int run(MPI_Comm comm) {
  MPI_Win win;
  MPI_Count saved = 0;
  double total = 0;
  int error = MPI_Win_create(&height, sizeof height, 8, MPI_INFO_NULL, comm, &win);
  if (error) return error;
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  error = MPIX_Win_restore(win, "model", &saved);
  if (error == MPIX_ERR_NO_CHECKPOINT) height = saved = error = 0;
  for (int step = saved + 1; step <= STEPS && !error; step++) {
    if (step == 130 && !strcmp(fault, "machine") && rank == 0)
      kill(0, SIGKILL); /* a stand-in machine is a process group */
    if (step == 130 && !strcmp(fault, "bug") && rank < TILES) raise(SIGFPE);
    if (step == 130 && !strcmp(fault, "control") && rank == 2) raise(SIGKILL);
    height += tile;
    error = MPI_Allreduce(&height, &total, 1, MPI_DOUBLE, MPI_SUM, comm);
    if (!error && step % 50 == 0) error = MPIX_Win_checkpoint(win, "model", step);
  }
  if (!error && tile == 0) printf("answer %.0f\n", total), fflush(stdout);
  if (error) MPIX_Win_revoke(win), MPIX_Comm_revoke(comm);
  MPI_Win_free(&win);
  return error;
}

int main(int argc, char** argv) {
  MPI_Comm comm;
  MPI_Init(&argc, &argv);
  fault = argv[1];
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_split(MPI_COMM_WORLD, rank < TILES ? 0 : MPI_UNDEFINED, rank, &comm);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  if (comm == MPI_COMM_NULL) MPIX_Comm_spare(MPI_COMM_WORLD, &comm);
  while (comm != MPI_COMM_NULL) {
    MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
    MPI_Comm_rank(comm, &tile);
    int done = run(comm) == MPI_SUCCESS;
    MPIX_Comm_agree(comm, &done);
    if (done) break;
    if (MPIX_Comm_replace(comm, MPI_COMM_WORLD, &comm)) MPI_Abort(MPI_COMM_WORLD, 1);
  }
  return MPI_Finalize();
}
