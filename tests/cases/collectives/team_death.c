// Teams make communicators with MPI_Comm_create_group and one tag, until a member dies at a moment
// left to chance. All survivors must have made as many, and fail again at the next call. The first
// victim is the team's first rank, the second an inner one of its tree, and the third a leaf.
// With "groups", its even and odd ranks call MPI_Intercomm_create_from_groups.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static void die(int signal_number) { raise(SIGKILL); }

static int make_team(MPI_Comm living, int in_groups, MPI_Comm* team) {
  int rank, size;
  MPI_Group all, mine, theirs;
  MPI_Comm_rank(living, &rank), MPI_Comm_size(living, &size), MPI_Comm_group(living, &all);
  if (!in_groups) return MPI_Comm_create_group(living, all, 0, team);
  MPI_Group_range_incl(all, 1, (int[][3]){{rank % 2, size - 1, 2}}, &mine);
  MPI_Group_difference(all, mine, &theirs);
  return MPI_Intercomm_create_from_groups(mine, 0, theirs, 0, "team", MPI_INFO_NULL,
                                          MPI_ERRORS_RETURN, team);
}

int main(int argc, char** argv) {
  const int in_groups = strcmp(argv[argc - 1], "groups") == 0;
  int rank, size, ok = 1;
  MPI_Comm living = MPI_COMM_WORLD, team;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  for (int round = 0; round < 3 + in_groups; ++round) {
    MPI_Comm_rank(living, &rank), MPI_Comm_size(living, &size);
    MPIX_Comm_agree(living, &ok);
    if (rank == (round == 2 ? size - 1 : round)) signal(SIGALRM, die), ualarm(30000, 0);
    int made = 0, error;
    for (; (error = make_team(living, in_groups, &team)) == MPI_SUCCESS; ++made) {
      MPI_Comm_free(&team);
    }
    ok &= error == MPIX_ERR_PROC_FAILED && make_team(living, in_groups, &team) == error;
    MPIX_Comm_shrink(living, &living);
    int most[2] = {made, -made};
    MPI_Allreduce(MPI_IN_PLACE, most, 2, MPI_INT, MPI_MAX, living);
    ok &= most[0] == -most[1];
  }
  if (rank == 0) printf("RESULT name=team_death ok=%d\n", ok);
  MPI_Finalize();
  return !ok;
}
