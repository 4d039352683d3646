/* Rank 2's machine is stopped as a whole while that rank starts a command, as system() does. The
 * machine must stay stopped and be expelled. With "control" the rank starts nothing. */
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPIX_Comm_agree(MPI_COMM_WORLD, &(int){1});
  if (rank == 2 && (argc > 1 || vfork() == 0)) kill(0, SIGSTOP), _exit(0);
  if (rank == 0) {
    int error = MPI_Recv(NULL, 0, MPI_INT, 2, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    printf("RESULT name=stopped_in_vfork ok=%d\n", error == MPIX_ERR_PROC_FAILED);
  }
  return MPI_Finalize();
}
