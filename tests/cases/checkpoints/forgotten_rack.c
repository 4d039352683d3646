/* Run by forgotten_rack.sh. When told to, rank 2 saves, and later rank 1 restores. */
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

static void await_file(const char* name) {
  while (access(name, F_OK)) usleep(20000);
}

int main(int argc, char** argv) {
  int rank;
  long* state;
  MPI_Win win;
  MPI_Count step = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(sizeof *state, 1, MPI_INFO_NULL, MPI_COMM_SELF, &state, &win);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 2) {
    fclose(fopen("ready", "w"));
    await_file("save");
    *state = 42;
    MPIX_Win_checkpoint(win, "tide", 7);
    fclose(fopen("saved", "w"));
  }
  await_file("restore");
  if (rank == 1) {
    MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
    int error = MPIX_Win_restore(win, "tide", &step);
    printf("RESULT name=forgotten_rack ok=%d restore=%s\n", !error && step == 7 && *state == 42,
           !error                            ? "ok"
           : error == MPIX_ERR_NO_CHECKPOINT ? "NO_CHECKPOINT"
                                             : "other");
  }
  MPI_Win_free(&win);
  MPI_Finalize();
  return 0;
}
