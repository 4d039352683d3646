/* Run by cut_off_dropper.sh. Rank 1 saves and syncs. Rank 0's host is cut off, and its drop fails.
 * Once it is expelled, rank 1 restores, and finalizes. */
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank;
  long* state;
  const char* name = "salt"; /* whose registrar is on the first of three hosts */
  MPI_Win win;
  MPI_Count step = 0;
  MPI_Init(&argc, &argv);
  setbuf(stdout, NULL);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(sizeof *state, 1, MPI_INFO_NULL, MPI_COMM_SELF, &state, &win);
  if (rank == 1) MPIX_Win_checkpoint(win, name, 7), MPIX_Checkpoint_sync(name);
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  if (rank == 0) {
    fclose(fopen("synced", "w"));
    while (access("cut", F_OK)) usleep(10000);
    if (argc < 2) printf("drop=%s\n", MPIX_Checkpoint_drop(name) ? "failed" : "ok");
    sleep(8);
  }
  if (rank == 1) {
    MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD,
             MPI_STATUS_IGNORE); /* fails at the expulsion */
    printf("restored=%s\n", MPIX_Win_restore(win, name, &step) ? "none" : "7");
    sleep(3);
  }
  MPI_Win_free(&win);
  MPI_Finalize();
  return 0;
}
