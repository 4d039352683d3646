// Rank 1 sends to rank 0 and dies, behind a cut that lasts until rank 0 has had an error from its
// window. That must come within 5 s, and the message must still arrive afterwards.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank, *base, value = 0, listed = 0, state = -1;
  MPI_Win win;
  MPI_Group failed;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) puts("ready"), fflush(stdout);
  while (access("go", F_OK) != 0) usleep(2000);
  if (rank == 1) MPI_Send(&rank, 1, MPI_INT, 0, 0, MPI_COMM_WORLD), raise(SIGKILL);
  if (rank == 0) {
    const double start = MPI_Wtime();
    MPI_Win_lock(MPI_LOCK_SHARED, 1, 0, win);
    const int error = MPI_Win_unlock(1, win);
    const double waited = MPI_Wtime() - start;
    MPIX_Win_get_failed(win, &failed), MPI_Group_size(failed, &listed);
    MPIX_Comm_rank_state(MPI_COMM_WORLD, 1, &state);
    fclose(fopen("told", "w"));
    MPI_Recv(&value, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    const int last = MPI_Recv(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    const int ok = error == MPIX_ERR_PROC_FAILED && waited < 5 && listed == 1 &&
                   state == MPIX_RANK_FAILED && value == 1 && last == MPIX_ERR_PROC_FAILED;
    printf("RESULT name=lost_before_heard ok=%d error=%d waited=%.1f listed=%d received=%d\n", ok,
           error, waited, listed, value);
  }
  return MPI_Finalize();
}
