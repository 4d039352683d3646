// A rank dies in a fence or post/start epoch while its path to the target is out for under 2 s.
// Survivors that were told of the death save a value there, or restore a checkpoint; the dead
// rank's put must not land on top of that afterwards.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static void await_file(const char* name) {
  while (access(name, F_OK) != 0) usleep(2000);
}
static int argument_count;
static char** arguments;
static int has(const char* word) {
  for (int i = 1; i < argument_count; i++)
    if (!strcmp(arguments[i], word)) return 1;
  return 0;
}
static long state;
static MPI_Win expose(MPI_Comm comm) {
  MPI_Win win;
  MPI_Win_create(&state, sizeof state, sizeof state, MPI_INFO_NULL, comm, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  return win;
}

// Rank 0 is the target, rank 1 dies, rank 2 works on, and rank 3 is a spare.
int main(int argc, char** argv) {
  int rank, error = MPI_SUCCESS, saved = MPI_SUCCESS, other;
  long value = 111;
  MPI_Count step;
  MPI_Comm comm, next;
  MPI_Group world, peer;
  MPI_Win win = MPI_WIN_NULL, fresh = MPI_WIN_NULL;
  MPI_Init(&argc, &argv);
  argument_count = argc, arguments = argv;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_split(MPI_COMM_WORLD, rank < 3 ? 0 : MPI_UNDEFINED, rank, &comm);
  MPI_Comm_group(MPI_COMM_WORLD, &world);
  other = rank == 0;
  MPI_Group_incl(world, 1, &other, &peer);
  if (rank < 3) {
    win = expose(comm);
    if (has("restore")) state = 222, MPIX_Win_checkpoint(win, "state", 1), state = 0;
    if (!has("post"))
      MPI_Win_fence(0, win);
    else if (rank < 2)
      rank == 0 ? MPI_Win_post(peer, 0, win) : MPI_Win_start(peer, 0, win);
    sleep(1);
    MPI_Barrier(comm);
    if (rank == 0) usleep(100000), puts("ready"), fflush(stdout);
    await_file("go");
    if (rank == 1) {
      MPI_Put(&value, 1, MPI_LONG, 0, 0, 1, MPI_LONG, win);
      usleep(100000);
      raise(SIGKILL);
    }
    if (!has("post"))
      error = MPI_Win_fence(MPI_MODE_NOSUCCEED, win);
    else if (rank == 0)
      error = MPI_Win_wait(win);
  }
  double told = MPI_Wtime();
  if (has("restore")) {
    if (rank < 3) MPIX_Win_revoke(win);
    if (rank < 3 && has("free")) MPI_Win_free(&win);
    rank < 3 ? MPIX_Comm_replace(comm, MPI_COMM_WORLD, &next)
             : MPIX_Comm_spare(MPI_COMM_WORLD, &next);
    fresh = expose(next);
    saved = MPIX_Win_restore(fresh, "state", &step);
  } else if (rank == 0) {
    value = 222;
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    MPI_Put(&value, 1, MPI_LONG, 0, 0, 1, MPI_LONG, win);
    saved = MPI_Win_unlock(0, win);
  }
  if (rank == 0) {
    MPI_Win current = has("restore") ? fresh : win;
    double took = MPI_Wtime() - told;
    long then = *(volatile long*)&state;
    await_file("healed");
    sleep(3);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, current);
    value = *(volatile long*)&state;
    MPI_Win_unlock(0, current);
    printf(
        "RESULT name=dead_fence_put ok=%d told_failed=%d saved_222=%d after=%.2fs then=%ld "
        "finally=%ld\n",
        saved != MPI_SUCCESS || value == 222, error == MPIX_ERR_PROC_FAILED, saved == MPI_SUCCESS,
        took, then, value);
  }
  if (fresh != MPI_WIN_NULL) MPI_Win_free(&fresh);
  if (win != MPI_WIN_NULL) MPI_Win_free(&win);
  return MPI_Finalize();
}
