/* Run by srun_in_step.sh. A rank that gets to its end without an error leaves a file. */
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static volatile sig_atomic_t warned;
static void warn(int number) { warned = number; }

static void await_cue(void) {
  while (!warned && access("go", F_OK)) usleep(10000);
}

static MPI_Comm replace_rank_1(void) {
  int rank;
  MPI_Comm whole;
  MPIX_Comm_get_respawned(&whole);
  if (whole != MPI_COMM_NULL) return whole;
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) raise(SIGKILL);
  MPI_Recv(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (MPIX_Comm_respawn(MPI_COMM_WORLD, &whole)) MPI_Abort(MPI_COMM_WORLD, 1);
  return whole;
}

static int hold_and_await_lock(int rank) {
  long *cell, one = 1;
  int error = 0;
  MPI_Win win;
  MPI_Win_allocate(sizeof one, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &cell, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  if (rank != 3) MPI_Barrier(MPI_COMM_WORLD);
  error |= MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
  error |= MPI_Put(&one, 1, MPI_LONG, 0, 0, 1, MPI_LONG, win);
  error |= MPI_Win_flush(0, win);
  if (rank == 3) {
    MPI_Barrier(MPI_COMM_WORLD);
    fclose(fopen("up", "w"));
    await_cue();
  }
  error |= MPI_Win_unlock(0, win);
  return error | MPI_Win_free(&win);
}

int main(int argc, char** argv) {
  int rank, error = 0, is_cancelled = !strcmp(argv[1], "cancel");
  char name[32];
  signal(SIGTERM, warn);
  MPI_Init(&argc, &argv);
  MPI_Comm comm = is_cancelled ? replace_rank_1() : MPI_COMM_WORLD;
  MPI_Comm_rank(comm, &rank);
  if (is_cancelled) {
    MPI_Barrier(comm);
    if (rank == 1) fclose(fopen("up", "w"));
    await_cue();
  } else {
    error = hold_and_await_lock(rank);
  }
  snprintf(name, sizeof name, "finished%d", rank);
  if (!error) fclose(fopen(name, "w"));
  return MPI_Finalize();
}
