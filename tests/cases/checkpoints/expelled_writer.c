/* Run by expelled_writer.sh. Rank 2 saves step 1 of "tide" and "surge", and its machine freezes.
 * Once that is expelled, rank 0 saves and syncs step 2 of "tide", and drops "surge". No rank makes
 * a call after that. With "restore", a later job looks. */
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank;
  long* state;
  MPI_Win win;
  MPI_Count tide = -1, surge = -1;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(sizeof *state, 1, MPI_INFO_NULL, MPI_COMM_SELF, &state, &win);
  if (argc > 1) {
    MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
    int is_gone = MPIX_Win_restore(win, "surge", &surge) == MPIX_ERR_NO_CHECKPOINT;
    MPIX_Win_restore(win, "tide", &tide);
    printf("RESULT name=expelled_writer ok=%d synced_step=2 restored_step=%d dropped_name=%s\n",
           tide == 2 && *state == 2 && is_gone, (int)tide, is_gone ? "gone" : "back");
    MPI_Win_free(&win);
    return MPI_Finalize();
  }
  if (rank == 2) { /* errors in these calls are fatal */
    *state = 1;
    MPIX_Win_checkpoint(win, "tide", 1);
    MPIX_Win_checkpoint(win, "surge", 1);
    kill(0, SIGSTOP); /* a machine is one process group */
  }
  if (rank == 0) {
    MPI_Recv(NULL, 0, MPI_INT, 2, 0, MPI_COMM_WORLD,
             MPI_STATUS_IGNORE); /* fails at the expulsion */
    *state = 2;
    MPIX_Win_checkpoint(win, "tide", 2);
    MPIX_Checkpoint_sync("tide");
    MPIX_Checkpoint_drop("surge");
    fclose(fopen("synced", "w"));
  }
  for (;;) pause();
}
