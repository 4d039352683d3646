/* One group restores a name while another waits to save a different shape under it, and a third
 * machine crashes. If the restore returns MPI_ERR_SIZE, no byte may have changed. mpiexec -n 12
 * --machines 12. With "control" nothing crashes. */
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { kBytes = 128 << 20, kRestorers = 4 };
static const char* kNames[] = {"state-20", "state-5", "state-14", "state-6", "state-3", "state-24"};

int main(int argc, char** argv) {
  int ok = 1, rank, size, spoiled = 0, control = argc > 1 && !strcmp(argv[1], "control");
  char* state;
  MPI_Comm all = MPI_COMM_WORLD, group;
  MPI_Win win;
  MPI_Count step;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Comm_split(MPI_COMM_WORLD, rank < kRestorers ? 0 : rank, rank, &group);
  MPI_Win_allocate(rank < kRestorers ? kBytes : 8, 1, MPI_INFO_NULL, group, &state, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  for (int round = 0; round < 6; round++) {
    const char* name = kNames[round]; /* whose records the victim keeps */
    if (rank < kRestorers)
      memset(state, 1, kBytes), MPIX_Win_checkpoint(win, name, 1), memset(state, 2, kBytes);
    sleep(1);
    MPIX_Comm_shrink(all, &all);
    if (rank == size - 1 - round && !control)
      usleep(25000), kill(0, SIGKILL); /* a stand-in machine is one process group */
    if (rank == kRestorers) usleep(15000), MPIX_Win_checkpoint(win, name, 2);
    if (rank < kRestorers)
      spoiled += MPIX_Win_restore(win, name, &step) == MPI_ERR_SIZE && memchr(state, 1, kBytes);
    MPIX_Comm_shrink(all, &all);
    if (rank == 0) MPIX_Checkpoint_drop(name);
  }
  MPIX_Comm_shrink(all, &all);
  MPI_Allreduce(MPI_IN_PLACE, &spoiled, 1, MPI_INT, MPI_MAX, all);
  if (rank == 0)
    printf(
        "RESULT name=size_but_changed ok=%d MPI_ERR_SIZE with changed bytes in %d of 6 restores\n",
        ok = !spoiled, spoiled);
  MPI_Win_free(&win);
  MPI_Finalize();
  return !ok;
}
