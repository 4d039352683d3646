// MPI_Intercomm_create_from_groups succeeds at all survivors or at none. Here the ranks of one
// group pause in the call, all but the last. The other group finishes it, loses its leader, and
// fails a second call with the same tag. That must not fail the first call of the last rank.
// With "control" the leader lives, and there is no second call.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static void doze(int signal_number) { sleep(2); }

int main(int argc, char** argv) {
  const int control = strcmp(argv[argc - 1], "control") == 0;
  int rank, ranks;
  MPI_Group world, few, many;
  MPI_Comm both;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  MPI_Comm_group(MPI_COMM_WORLD, &world);
  MPI_Group_incl(world, 2, (int[]){0, 1}, &few);
  MPI_Group_difference(world, few, &many);
  MPI_Group mine = rank < 2 ? few : many, theirs = rank < 2 ? many : few;
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) usleep(1500000);
  if (rank >= 2 && rank < ranks - 1) signal(SIGALRM, doze), alarm(1);
  const int first = MPI_Intercomm_create_from_groups(mine, 0, theirs, 0, "tag", MPI_INFO_NULL,
                                                     MPI_ERRORS_RETURN, &both);
  if (rank == 0 && !control) raise(SIGKILL);
  if (rank == 1 && !control) {
    MPI_Intercomm_create_from_groups(mine, 0, theirs, 0, "tag", MPI_INFO_NULL, MPI_ERRORS_RETURN,
                                     &both);
  }
  int succeeded = first == MPI_SUCCESS;
  MPIX_Comm_agree(MPI_COMM_WORLD, &succeeded);
  if (rank == 1) printf("RESULT name=groups_twice ok=%d\n", succeeded);
  MPI_Finalize();
  return !succeeded;
}
