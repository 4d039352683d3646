/* The program of last_sends.sh. Rank 1 sends numbered messages while some packets are lost, and
 * dies when the sends have returned. */
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

enum { kSent = 3 };

int main(int argc, char** argv) {
  int rank, body[1] = {0}, got = 0, in_order = 1;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 2) return MPI_Finalize(); /* its machine only passes news on */
  if (rank == 0) puts("ready");
  while (access("go", F_OK)) usleep(2000);
  if (rank == 1) {
    for (body[0] = 0; body[0] < kSent; body[0]++) MPI_Send(body, 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
    raise(SIGKILL);
  }
  sleep(5); /* everything that will come has come */
  for (int i = 0; i < kSent; i++) {
    if (MPI_Recv(body, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE) == MPI_SUCCESS)
      in_order &= body[0] == i && got++ == i;
  }
  printf("RESULT name=last_sends ok=%d received=%d of %d in_order=%d\n", in_order && got == kSent,
         got, kSent, in_order);
  MPI_Finalize();
}
