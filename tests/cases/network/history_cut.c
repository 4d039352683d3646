/* The guide's time-stepping recipe, with halos under locks and a history file that all ranks write
 * in every step. A rank that meets an error revokes the window and the communicator, and closes the
 * file. See history_cut.sh. */
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { STEPS = 20 };
static int rank, size;
static const char* fault; /* a command that rank 0 runs once, in step 7 */

static int send_halo(MPI_Win win, int to, long value) {
  int error = MPI_Win_lock(MPI_LOCK_EXCLUSIVE, to, 0, win);
  if (error) return error;
  MPI_Put(&value, 1, MPI_LONG, to, 1, 1, MPI_LONG, win);
  return MPI_Win_unlock(to, win);
}

static int run(MPI_Comm comm) {
  MPI_Win win;
  MPI_File history = MPI_FILE_NULL;
  MPI_Count saved = 0;
  long* state;
  int error = MPI_Win_allocate(2 * sizeof(long), sizeof(long), MPI_INFO_NULL, comm, &state, &win);
  if (error) return error;
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  error = MPIX_Win_restore(win, "model", &saved);
  if (error == MPIX_ERR_NO_CHECKPOINT) state[0] = saved = error = 0;
  if (!error)
    error = MPI_File_open(comm, "history.dat", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL,
                          &history);
  for (int step = saved + 1; step <= STEPS && !error; step++) {
    if (step == 7 && rank == 0 && fault && system(fault) == 0) fault = NULL;
    error = send_halo(win, (rank + 1) % size, ++state[0]);
    if (!error)
      error = MPI_File_write_at_all(history, (step * size + rank) * sizeof(long), state, 1,
                                    MPI_LONG, MPI_STATUS_IGNORE);
    if (!error && step % 5 == 0) error = MPIX_Win_checkpoint(win, "model", step);
  }
  if (!error && rank == 0) printf("answer %ld\n", state[0]), fflush(stdout);
  if (error)
    printf("rank %d revokes after error %d\n", rank, error), fflush(stdout), MPIX_Win_revoke(win),
        MPIX_Comm_revoke(comm);
  if (history != MPI_FILE_NULL && !getenv("LEAVE_OPEN")) MPI_File_close(&history);
  MPI_Win_free(&win);
  return error;
}

int main(int argc, char** argv) {
  MPI_Comm comm;
  MPI_Init(&argc, &argv);
  fault = argv[1];
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_dup(MPI_COMM_WORLD, &comm);
  for (;;) {
    int done = run(comm) == MPI_SUCCESS;
    MPIX_Comm_agree(comm, &done);
    if (done) break;
    if (MPIX_Comm_replace(comm, MPI_COMM_WORLD, &comm)) MPI_Abort(MPI_COMM_WORLD, 1);
  }
  return MPI_Finalize();
}
