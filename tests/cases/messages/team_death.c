// Teams make communicators with MPI_Comm_create_group and one tag, until a member dies at a moment
// left to chance. All survivors must have made as many, and fail again at the next call. The first
// victim is the team's first rank, the second an inner one of its tree, and the third a leaf.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static void die(int signal_number) { raise(SIGKILL); }

int main(int argc, char** argv) {
  int rank, size, ok = 1;
  MPI_Comm living = MPI_COMM_WORLD, team;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  for (int round = 0; round < 3; ++round) {
    MPI_Group group;
    MPI_Comm_rank(living, &rank), MPI_Comm_size(living, &size), MPI_Comm_group(living, &group);
    MPIX_Comm_agree(living, &ok);
    if (rank == (round < 2 ? round : size - 1)) signal(SIGALRM, die), ualarm(30000, 0);
    int made = 0, error;
    for (; (error = MPI_Comm_create_group(living, group, 0, &team)) == MPI_SUCCESS; ++made) {
      MPI_Comm_free(&team);
    }
    ok &= error == MPIX_ERR_PROC_FAILED && MPI_Comm_create_group(living, group, 0, &team) == error;
    MPIX_Comm_shrink(living, &living);
    int most[2] = {made, -made};
    MPI_Allreduce(MPI_IN_PLACE, most, 2, MPI_INT, MPI_MAX, living);
    ok &= most[0] == -most[1];
  }
  if (rank == 0) printf("RESULT name=team_death ok=%d\n", ok);
  MPI_Finalize();
  return !ok;
}
