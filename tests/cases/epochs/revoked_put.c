// A window is revoked while a put is on a path that is out for under 2 s. The origin's unlock
// fails, all ranks agree on that, and the target saves a value through a new window on the same
// array. The revoked put must not land on top of it.
#include <mpi-ext.h>
#include <mpi.h>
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

// Rank 0 revokes, rank 1 is the target, and the last rank the origin.
int main(int argc, char** argv) {
  int rank, size, error = MPI_SUCCESS, saved = MPI_SUCCESS, all_done;
  long value = 111;
  MPI_Init(&argc, &argv);
  argument_count = argc, arguments = argv;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win win = expose(MPI_COMM_WORLD), fresh = MPI_WIN_NULL;
  if (has("fence")) MPI_Win_fence(0, win);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) usleep(100000), puts("ready"), fflush(stdout);
  await_file("go");

  if (rank == 0) usleep(100000), MPIX_Win_revoke(win);
  if (rank == size - 1 && !has("fence")) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, win);
  if (rank == size - 1) MPI_Put(&value, 1, MPI_LONG, 1, 0, 1, MPI_LONG, win);
  if (has("fence"))
    error = MPI_Win_fence(MPI_MODE_NOSUCCEED, win);
  else if (rank == size - 1)
    error = MPI_Win_unlock(1, win);
  all_done = error == MPI_SUCCESS;
  MPIX_Comm_agree(MPI_COMM_WORLD, &all_done);

  if (has("free")) MPI_Win_free(&win);
  if (has("store")) {
    state = 222;
  } else {
    fresh = expose(has("self") ? MPI_COMM_SELF : MPI_COMM_WORLD);
    if (rank == 1) {
      const int me = has("self") ? 0 : 1;
      value = 222;
      MPI_Win_lock(MPI_LOCK_EXCLUSIVE, me, 0, fresh);
      MPI_Put(&value, 1, MPI_LONG, me, 0, 1, MPI_LONG, fresh);
      saved = MPI_Win_unlock(me, fresh);
    }
  }
  if (rank == 1) {
    int in_cut = access("healed", F_OK) != 0;
    await_file("healed");
    sleep(3);
    value = *(volatile long*)&state;
    printf(
        "RESULT name=revoked_put ok=%d agreed_failed=%d saved_222=%d before_the_heal=%d "
        "finally=%ld\n",
        saved != MPI_SUCCESS || value == 222, !all_done, saved == MPI_SUCCESS, in_cut, value);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (fresh != MPI_WIN_NULL) MPI_Win_free(&fresh);
  if (win != MPI_WIN_NULL) MPI_Win_free(&win);
  return MPI_Finalize();
}
