// Two machines are cut off from each other, and a fence fails with MPIX_ERR_UNREACHABLE. The target
// then saves a value under its lock. When the cut heals, the put of the failed epoch must not land
// on top of it.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static void await_file(const char* name) {
  while (access(name, F_OK) != 0) usleep(2000);
}
static void make_file(const char* name) { fclose(fopen(name, "w")); }

int main(int argc, char** argv) {
  const char* mode = argc > 1 ? argv[1] : "";
  int rank, other, locks = !strcmp(mode, "control"), posts = !strcmp(mode, "post"),
                   error = MPI_SUCCESS;
  long *base, value = 111;
  MPI_Win win;
  MPI_Group world, peer;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_group(MPI_COMM_WORLD, &world);
  other = 1 - rank;
  MPI_Group_incl(world, 1, &other, &peer);
  MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  *base = 0;
  if (posts)
    rank == 0 ? MPI_Win_post(peer, 0, win) : MPI_Win_start(peer, 0, win);
  else if (!locks)
    MPI_Win_fence(0, win);
  MPI_Barrier(MPI_COMM_WORLD);
  usleep(200000);
  if (rank == 0) puts("ready"), fflush(stdout);
  await_file("go");

  if (rank == 1) {
    if (locks) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    MPI_Put(&value, 1, MPI_LONG, 0, 0, 1, MPI_LONG, win);
    error = locks   ? MPI_Win_unlock(0, win)
            : posts ? MPI_Win_complete(win)
                    : MPI_Win_fence(MPI_MODE_NOSUCCEED, win);
    printf("origin unreachable=%d\n", error == MPIX_ERR_UNREACHABLE), fflush(stdout);
    make_file("told");
    await_file("done");
  } else {
    if (!locks) posts ? MPI_Win_wait(win) : MPI_Win_fence(MPI_MODE_NOSUCCEED, win);
    await_file("told");
    value = 222;
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    MPI_Put(&value, 1, MPI_LONG, 0, 0, 1, MPI_LONG, win);
    int saved = MPI_Win_unlock(0, win), reports = -1;
    make_file("saved");
    await_file("healed");
    sleep(5);
    MPIX_Win_reclaim_count(win, 0, &reports);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    value = *base;
    MPI_Win_unlock(0, win);
    printf("RESULT name=late_fence_put ok=%d saved_222=%d finally=%ld reports=%d\n",
           saved != MPI_SUCCESS || value == 222, saved == MPI_SUCCESS, value, reports),
        fflush(stdout);
    make_file("done");
  }
  return MPI_Finalize();
}
