/* A firewall starts dropping one host's UDP, while TCP still passes. Run by udp_blocked.sh:
 * mpiexec -n 4 --hostfile H --self HOST --expel-after 5, with rank 2 on the sick host.
 * The ranks keep in step for 3 s. With "revoke", rank 0 then revokes the communicator and all
 * shrink it. Either the sick host works or it is expelled; in both cases the healthy ranks must
 * finalize. */
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank, word;
  MPI_Comm work, smaller;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_dup(MPI_COMM_WORLD, &work);
  MPI_Barrier(work);
  puts("ready");
  for (int step = 0; step < 30 && MPI_Barrier(work) == MPI_SUCCESS; step++) usleep(100000);
  if (argc > 1 && strcmp(argv[1], "revoke") == 0) {
    if (rank == 0) {
      sleep(1);
      MPIX_Comm_revoke(work);
    } else {
      MPI_Recv(&word, 1, MPI_INT, 0, 0, work, MPI_STATUS_IGNORE); /* only the revocation ends it */
    }
    MPIX_Comm_shrink(work, &smaller);
  }
  MPIX_Comm_ack_failed(work, 4, &word);
  printf("finalizing %d\n", rank);
  MPI_Finalize();
  printf("finalized %d\n", rank);
  return 0;
}
