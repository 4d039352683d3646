/* The network splits the job into equal halves for longer than --expel-after, and then heals.
 * Nobody is expelled, and no rank is lost. Run by shrink_after_heal.sh: mpiexec -n 4 --hostfile H
 * --self HOST --expel-after 5. A rank whose MPIX_Comm_shrink returns MPIX_ERR_UNREACHABLE waits a
 * little and calls it again. With "once" each rank calls it a single time: ranks 0 and 1 during the
 * cut, 2 and 3 after the heal. After the heal all ranks must have one working communicator, or all
 * must get an error. */
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank, size = 0, tries = 1, one = 1, sum = 0;
  MPI_Comm work, smaller;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_dup(MPI_COMM_WORLD, &work);
  MPI_Barrier(work);
  puts("ready");
  while (MPI_Barrier(work) == MPI_SUCCESS) usleep(20000);
  MPIX_Comm_revoke(work);
  int error, most = argc > 1 && argv[1][0] ? 1 : 150;
  if (most == 1 && rank >= 2) sleep(8);
  while ((error = MPIX_Comm_shrink(work, &smaller)) != MPI_SUCCESS && tries < most) {
    tries++;
    usleep(100000 + 20000 * rank); /* ranks never retry exactly in step */
  }
  if (most == 1 && error != MPI_SUCCESS) sleep(10); /* as if writing a restart file */
  if (error == MPI_SUCCESS) {
    MPI_Comm_size(smaller, &size);
    printf("shrunk rank=%d size=%d tries=%d\n", rank, size, tries);
    error = MPI_Allreduce(&one, &sum, 1, MPI_INT, MPI_SUM, smaller);
  }
  printf("through rank=%d error=%d sum=%d\n", rank, error, sum);
  MPI_Finalize();
  return 0;
}
