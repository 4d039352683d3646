/* For pause_without_udp.sh. Ranks 0 and 1 keep a stream busy. Once the file "go" is there, rank 2,
 * which shares rank 1's host, is stopped for 8 s. Rank 0 must see its state change. */
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int me, state = MPIX_RANK_LIVE, more = 1;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Barrier(MPI_COMM_WORLD);
  if (me == 0) puts("ready");
  fflush(stdout);
  while (access("go", F_OK)) usleep(1000);
  if (me == 2) {
    if (fork() == 0) {
      sleep(8);
      _exit(kill(getppid(), SIGCONT));
    }
    raise(SIGSTOP);
  }
  for (double start = MPI_Wtime(); me == 0 && more; usleep(20000)) {
    MPIX_Comm_rank_state(MPI_COMM_WORLD, 2, &state);
    more = state == MPIX_RANK_LIVE && MPI_Wtime() - start < 7;
    if (MPI_Ssend(&more, 1, MPI_INT, 1, 0, MPI_COMM_WORLD)) break;
  }
  while (me == 1 && more && !MPI_Recv(&more, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE)) {
  }
  if (me == 0) printf("RESULT name=pause_without_udp ok=%d\n", state != MPIX_RANK_LIVE);
  MPI_Finalize();
  return 0;
}
