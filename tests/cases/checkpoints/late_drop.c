// Ranks 0 and 1 work, and the rest are spares. Rank 1 drops the finished member's checkpoint and is
// killed in that call. A spare replaces it, and the group saves the next member under the same
// name.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_Comm world = MPI_COMM_WORLD, comm;
  MPI_Win win;
  MPI_Count step = -1;
  long* cell;
  int rank, flag = 1;
  MPI_Init(&argc, &argv);
  const char* name = argv[1];
  MPI_Comm_set_errhandler(world, MPI_ERRORS_RETURN);
  MPI_Comm_rank(world, &rank);
  MPI_Comm_split(world, rank < 2 ? 0 : MPI_UNDEFINED, rank, &comm);
  if (rank < 2) {
    MPI_Win_allocate(8, 1, MPI_INFO_NULL, comm, &cell, &win);
    MPI_Win_free(&win);
    if (rank == 1) {
      MPIX_Checkpoint_drop(name);  // the previous member's
      sleep(1);
      FILE* ready = fopen("ready", "w");
      fprintf(ready, "%d\n", getpid()), fclose(ready);
      while (access("go", F_OK)) usleep(5000);
      MPIX_Checkpoint_drop(name);
      pause();
    }
    MPIX_Comm_agree(comm, &flag);
    MPIX_Comm_replace(comm, world, &comm);
  } else {
    MPIX_Comm_spare(world, &comm);
  }
  if (comm != MPI_COMM_NULL) {
    MPI_Win_allocate(8, 1, MPI_INFO_NULL, comm, &cell, &win);
    MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
    int saved = MPIX_Win_checkpoint(win, name, 2);
    fclose(fopen("saved", "w"));
    while (access("healed", F_OK)) usleep(5000);
    int restored = MPIX_Win_restore(win, name, &step);
    if (rank == 0)
      printf("save=%d restore=%s step=%ld\n", saved,
             restored == MPIX_ERR_NO_CHECKPOINT ? "NO_CHECKPOINT"
             : restored                         ? "error"
                                                : "0",
             (long)step);
    MPI_Win_free(&win);
  }
  return MPI_Finalize();
}
