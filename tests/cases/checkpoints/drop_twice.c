/* The program of drop_twice.sh. Rank 1 drops a name once. Rank 0 sees that it is gone, and saves it
 * anew; then the machine of rank 4, which keeps the name's records, crashes. The new checkpoint
 * must still be there. */
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static void mark(const char* name) { fclose(fopen(name, "w")); }
static void await(const char* name) {
  while (access(name, F_OK)) usleep(2000);
}

int main(int argc, char** argv) {
  const char* name = argv[1];
  int rank, ok = 1;
  long* state;
  MPI_Count step = 0;
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(sizeof(long), 1, MPI_INFO_NULL, MPI_COMM_SELF, &state, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  if (rank == 1) MPIX_Checkpoint_drop(name); /* opens the connection */
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) *state = 1, MPIX_Win_checkpoint(win, name, 1), puts("ready");
  await("go");
  if (rank == 1) printf("drop=%d\n", MPIX_Checkpoint_drop(name)), mark("dropped");
  if (rank == 0) {
    int seen = MPI_SUCCESS, saved, restored;
    for (int i = 0; i < 200 && seen == MPI_SUCCESS; i++)
      usleep(5000), seen = MPIX_Win_restore(win, name, &step);
    MPI_Error_class(seen, &seen);
    *state = 2, saved = MPIX_Win_checkpoint(win, name, 2);
    mark("saved"), await("dropped"), await("crashed"), sleep(1);
    *state = 0, restored = MPIX_Win_restore(win, name, &step);
    MPI_Error_class(restored, &restored);
    ok = seen != MPIX_ERR_NO_CHECKPOINT || saved || (!restored && *state == 2);
    printf("RESULT name=drop_twice ok=%d drop_seen=%d new_save=%d last_restore=%s value=%ld\n", ok,
           seen == MPIX_ERR_NO_CHECKPOINT, saved,
           restored == MPIX_ERR_NO_CHECKPOINT ? "NO_CHECKPOINT"
           : restored                         ? "error"
                                              : "success",
           *state);
  }
  MPI_Win_free(&win);
  MPI_Finalize();
}
