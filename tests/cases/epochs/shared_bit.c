// Rank 0 dies while machine 1, which is paused, lacks its last message. The news names machines by
// their number modulo 32, so it names machine 33 too. That one must not wait for ever.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank, error;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  if (rank == 0) {
    while (access("paused", F_OK) != 0) usleep(2000);
    MPI_Send(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
    raise(SIGKILL);
  } else if (rank == 1) {
    sleep(1);
    kill(getppid(), SIGSTOP);
    fclose(fopen("paused", "w"));
    usleep(1500000);
    kill(getppid(), SIGCONT);
  } else if (rank == 33) {
    error = MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    printf("RESULT name=shared_bit ok=%d\n", error == MPIX_ERR_PROC_FAILED);
  }
  return MPI_Finalize();
}
