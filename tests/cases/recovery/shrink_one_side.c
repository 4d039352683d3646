/* One whole group of an intercommunicator dies, and the other shrinks it. Either the shrink fails,
 * or a barrier on the result, which has no failed member, ends alike at all. mpiexec -n 4
 * --machines 2. With "control" one rank of that group lives. */
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static void give_up(int signal_number) {
  static const char text[] =
      "RESULT name=shrink_one_side ok=0 a survivor is still in the barrier after 10 s\n";
  write(1, text, sizeof text - 1);
  _exit(1);
}

int main(int argc, char** argv) {
  int ok = 1, rank, dead = argc > 1 && !strcmp(argv[1], "control") ? 1 : 2;
  MPI_Comm half, both, smaller;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_split(MPI_COMM_WORLD, rank / 2, rank, &half);
  MPI_Intercomm_create(half, 0, MPI_COMM_WORLD, rank < 2 ? 2 : 0, 1, &both);
  sleep(1);
  if (rank < dead) raise(SIGKILL);
  signal(SIGALRM, give_up);
  alarm(10);
  int error = MPIX_Comm_shrink(both, &smaller);
  if (error == MPI_SUCCESS && smaller != MPI_COMM_NULL) error = MPI_Barrier(smaller);
  alarm(0);
  printf("rank %d: %d\n", rank, error);
  int votes = error == MPI_SUCCESS ? 1 : 2;
  MPIX_Comm_agree(MPI_COMM_WORLD, &votes);
  if (rank == 2) printf("RESULT name=shrink_one_side ok=%d\n", ok = votes != 0);
  MPI_Finalize();
  return !ok;
}
