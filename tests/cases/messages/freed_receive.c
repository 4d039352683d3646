// Each worker posts a receive for a stop message that never comes, and frees the request.
// spare: the last rank waits as a spare. slow: 100 such receives, and no spare. disconnect: on a
// duplicate. control: as spare, but the receive is cancelled first.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
static void late(int s) {
  puts("RESULT name=freed_receive ok=0 still waiting after 8 s"), fflush(stdout), _exit(1);
}
int main(int argc, char** argv) {
  static int stop[100];
  int me, n, slow = !strcmp(argv[1], "slow"), disconnect = !strcmp(argv[1], "disconnect");
  MPI_Comm comm = MPI_COMM_WORLD, taken;
  MPI_Request request;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(comm, &me);
  MPI_Comm_size(comm, &n);
  MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
  if (disconnect) MPI_Comm_dup(MPI_COMM_WORLD, &comm);
  signal(SIGALRM, late), alarm(8);
  if (!slow && !disconnect && me == n - 1) {
    MPIX_Comm_spare(comm, &taken);
  } else {
    for (int i = 0; i < (slow ? 100 : 1); ++i) {
      MPI_Irecv(&stop[i], 1, MPI_INT, MPI_ANY_SOURCE, 9, comm, &request);
      if (!strcmp(argv[1], "control")) MPI_Cancel(&request);
      MPI_Request_free(&request);
    }
  }
  if (disconnect) MPI_Comm_disconnect(&comm);
  MPI_Finalize();
  if (me == 0) puts("RESULT name=freed_receive ok=1");
}
