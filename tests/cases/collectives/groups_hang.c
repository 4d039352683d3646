// Two groups call MPI_Intercomm_create_from_groups, and one of them has a dead member.
// The call must return at the survivors of both groups.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static void too_long(int signal_number) {
  static const char line[] = "RESULT name=groups_hang ok=0 the call has not returned in 15 s\n";
  write(1, line, sizeof line - 1);
  _exit(1);
}

int main(int argc, char** argv) {
  const int control = argc > 1 && strcmp(argv[1], "control") == 0;
  int rank, class;
  MPI_Group world, sides[2];
  MPI_Comm made;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_group(MPI_COMM_WORLD, &world);
  MPI_Group_incl(world, 2, (int[]){0, 1}, &sides[0]);
  MPI_Group_incl(world, 2, (int[]){2, 3}, &sides[1]);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 3 && !control) raise(SIGKILL);
  signal(SIGALRM, too_long);
  alarm(15);
  MPI_Error_class(
      MPI_Intercomm_create_from_groups(sides[rank / 2], 0, sides[1 - rank / 2], 0, "coupling",
                                       MPI_INFO_NULL, MPI_ERRORS_RETURN, &made),
      &class);
  alarm(0);
  printf("rank %d returned class %d\n", rank, class);
  if (rank == 0) printf("RESULT name=groups_hang ok=%d\n", (class == MPI_SUCCESS) == control);
  MPI_Finalize();
}
