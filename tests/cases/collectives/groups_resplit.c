// Rank 2 has died. MPI_Intercomm_create_from_groups joins {0,1} and {2,3}, and then {0,1,2} and
// {3}, with one tag. Both calls must fail at every survivor. With "control" the second has another
// tag. Run with -n 4.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static void too_long(int signal_number) {
  static const char line[] = "RESULT name=groups_resplit ok=0 a call has not returned in 10 s\n";
  write(1, line, sizeof line - 1);
  _exit(1);
}

int main(int argc, char** argv) {
  const int control = strcmp(argv[argc - 1], "control") == 0, ranks[] = {0, 1, 2, 3};
  int rank, ok = 1;
  MPI_Group all, side[2];
  MPI_Comm both;
  MPI_Init(&argc, &argv);
  signal(SIGALRM, too_long), alarm(10);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_group(MPI_COMM_WORLD, &all);
  MPIX_Comm_agree(MPI_COMM_WORLD, &ok);
  if (rank == 2) raise(SIGKILL);
  for (int first = 2; first <= 3; ++first) {
    MPI_Group_incl(all, first, ranks, &side[0]),
        MPI_Group_incl(all, 4 - first, ranks + first, &side[1]);
    ok &= MPI_Intercomm_create_from_groups(side[rank >= first], 0, side[rank < first], 0,
                                           control && first == 3 ? "other" : "tag", MPI_INFO_NULL,
                                           MPI_ERRORS_RETURN, &both) == MPIX_ERR_PROC_FAILED;
  }
  MPIX_Comm_agree(MPI_COMM_WORLD, &ok);
  if (rank == 0) printf("RESULT name=groups_resplit ok=%d\n", ok);
  MPI_Finalize();
  return !ok;
}
