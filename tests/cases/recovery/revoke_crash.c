/* A rank revokes a communicator, and its machine crashes once the call has returned. The others,
 * who wait for each other, must get MPIX_ERR_REVOKED. mpiexec -n 3 --machines 3. With "control"
 * only the process is killed. With "burst" other revocations come just before. */
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static void give_up(int signal_number) {
  static const char text[] =
      "RESULT name=revoke_crash ok=0 a receive still waits 10 s after the revocation\n";
  write(1, text, sizeof text - 1);
  _exit(1);
}

int main(int argc, char** argv) {
  int ok = 1, rank, control = argc > 1 && !strcmp(argv[1], "control");
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm others[20];
  const int burst = argc > 1 && !strcmp(argv[1], "burst") ? 20 : 0;
  for (int i = 0; i < burst; i++) MPI_Comm_dup(MPI_COMM_WORLD, &others[i]);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 2) {
    sleep(1);
    for (int i = 0; i < burst; i++) MPIX_Comm_revoke(others[i]);
    MPIX_Comm_revoke(MPI_COMM_WORLD);
    kill(control ? getpid() : 0, SIGKILL); /* a stand-in machine is one process group */
  }
  signal(SIGALRM, give_up);
  alarm(11);
  int error = MPI_Recv(NULL, 0, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  alarm(0);
  if (rank == 0)
    printf("RESULT name=revoke_crash ok=%d error=%d\n", ok = error == MPIX_ERR_REVOKED, error);
  MPI_Finalize();
  return !ok;
}
