/* A leader dies in MPI_Intercomm_create while it waits for a late member. If the other group gets
 * an intercommunicator, which the first never has, its MPI_Intercomm_merge must fail and not wait
 * for ever. mpiexec -n 4. With "control" the late member dies instead. */
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static void give_up(int signal_number) {
  static const char text[] =
      "RESULT name=intercomm_leader ok=0 a survivor is still in a constructor after 15 s\n";
  write(1, text, sizeof text - 1);
  _exit(1);
}

int main(int argc, char** argv) {
  int rank, victim = argc > 1 && !strcmp(argv[1], "control") ? 3 : 2;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm half, both, merged;
  MPI_Comm_split(MPI_COMM_WORLD, rank / 2, rank, &half);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank != victim) signal(SIGALRM, give_up);
  alarm(rank == victim ? 1 : 15);
  if (rank == 3) sleep(2);

  int error = MPI_Intercomm_create(half, 0, MPI_COMM_WORLD, rank < 2 ? 2 : 0, 7, &both);
  printf("rank %d: create gave %d\n", rank, error);
  if (error == MPI_SUCCESS) error = MPI_Intercomm_merge(both, rank / 2, &merged);
  alarm(0);
  if (error != MPI_SUCCESS) { /* all that it could do to free the others */
    MPIX_Comm_revoke(half);
    MPIX_Comm_revoke(MPI_COMM_WORLD);
  }
  int flag = 1;
  MPIX_Comm_agree(MPI_COMM_WORLD, &flag);
  if (rank == 0) printf("RESULT name=intercomm_leader ok=1 error=%d\n", error);
  MPI_Finalize();
  return 0;
}
