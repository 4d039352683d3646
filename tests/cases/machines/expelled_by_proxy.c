/* See expelled_by_proxy.sh. The last rank acts once the file "expelled" exists. The others wait for
 * "stop". */
#include <mpi-ext.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int me, size, state;
  setlinebuf(stdout);
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Barrier(MPI_COMM_WORLD);
  if (me == size - 1) {
    fclose(fopen("running", "w"));
    while (access("expelled", F_OK)) usleep(10000);
    if (!strcmp(argv[1], "abort")) MPI_Abort(MPI_COMM_WORLD, 7);
    printf("the expelled rank's eviction gave %d\n", MPIX_Comm_evict(MPI_COMM_WORLD, 0));
  }
  while (access("stop", F_OK)) usleep(10000);
  MPIX_Comm_rank_state(MPI_COMM_WORLD, 0, &state);
  if (me == 0) printf("rank 0 lives\n");
  return MPI_Finalize();
}
