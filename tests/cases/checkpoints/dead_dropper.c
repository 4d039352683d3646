/* Run by dead_dropper.sh. Rank 1 is killed during a drop. Rank 0 hears of that, and restores. The
 * job is then aborted. */
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank;
  long* state;
  MPI_Win win;
  MPI_Count step = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(sizeof *state, 1, MPI_INFO_NULL, MPI_COMM_SELF, &state, &win);
  if (rank == 0) {
    *state = 42;
    MPIX_Win_checkpoint(win, "tide", 7);
    MPIX_Checkpoint_sync("tide");
    fclose(fopen("slow", "w"));
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) {
    ualarm(200000, 0);
    if (argc < 2) MPIX_Checkpoint_drop("tide");
    pause();
  }
  MPI_Recv(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE); /* fails at the death */
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  printf("restored=%s\n", MPIX_Win_restore(win, "tide", &step) ? "none" : "7");
  sleep(2);
  MPI_Abort(MPI_COMM_WORLD, 3);
}
