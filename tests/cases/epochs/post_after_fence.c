/* After a death has failed a fence, two live ranks use post/start/complete/wait between themselves
 * on the same window. Each call must return, with success or an error. mpiexec -n 3 --with-ft ulfm,
 * with or without --machines 3. With an argument, a receive notices the death in place of the
 * fence. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static const char* volatile stuck = "RESULT name=post_after_fence ok=0 stuck_in=other\n";
static void watchdog(int number) { _exit(write(1, stuck, strlen(stuck)) < 0 ? number : 1); }

int main(int argc, char** argv) {
  int rank, *slot, value = 41, errors = 0;
  MPI_Group world, partner;
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(sizeof(int), sizeof(int), MPI_INFO_NULL, MPI_COMM_WORLD, &slot, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  *slot = 0;
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 2) raise(SIGKILL);
  signal(SIGALRM, watchdog), alarm(15 + 2 * !rank);
  int other = 1 - rank;
  MPI_Comm_group(MPI_COMM_WORLD, &world), MPI_Group_incl(world, 1, &other, &partner);
  int fence = argc > 1 ? MPI_Sendrecv(0, 0, MPI_INT, MPI_PROC_NULL, 0, 0, 0, MPI_INT, 2, 0,
                                      MPI_COMM_WORLD, MPI_STATUS_IGNORE) /* control */
                       : MPI_Win_fence(MPI_MODE_NOSUCCEED, win);
  if (rank == 0) {
    errors += MPI_Win_post(partner, 0, win) != MPI_SUCCESS;
    MPI_Send(&value, 1, MPI_INT, 1, 0, MPI_COMM_WORLD); /* so the post is the first to arrive */
    stuck = "RESULT name=post_after_fence ok=0 stuck_in=MPI_Win_wait\n";
    errors += MPI_Win_wait(win) != MPI_SUCCESS;
  } else {
    MPI_Recv(&value, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    stuck = "RESULT name=post_after_fence ok=0 stuck_in=MPI_Win_start\n";
    errors += MPI_Win_start(partner, 0, win) != MPI_SUCCESS;
    errors += MPI_Put(&value, 1, MPI_INT, 0, 0, 1, MPI_INT, win) != MPI_SUCCESS;
    errors += MPI_Win_complete(win) != MPI_SUCCESS;
  }
  int met = MPI_Sendrecv(0, 0, MPI_INT, other, 1, 0, 0, MPI_INT, other, 1, MPI_COMM_WORLD,
                         MPI_STATUS_IGNORE) == MPI_SUCCESS;
  int ok = met && fence != MPI_SUCCESS && (rank || errors || *slot == 41);
  if (!rank) printf("RESULT name=post_after_fence ok=%d errors=%d value=%d\n", ok, errors, *slot);
  MPI_Finalize();
  return !ok;
}
