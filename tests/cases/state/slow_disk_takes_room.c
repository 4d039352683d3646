/* Saves 100 MiB of noise ten times, with the default error handler. With -DSLOW it is a library
 * that makes fsync take 2 s. */
#ifdef SLOW
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int fd) { return sleep(2), syscall(SYS_fsync, fd); }
#else
#include <mpi-ext.h>
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  const long words = 100L << 17;
  uint64_t *eta = malloc(8 * words), x = 88172645463325252;
  MPIX_State_protect("eta", eta, words, MPI_UINT64_T);
  for (int step = 1; step <= 10; step++) {
    for (long i = 0; i < words; i++) x ^= x << 13, x ^= x >> 7, eta[i] = x ^= x << 17;
    MPIX_State_save(MPI_COMM_WORLD, "tide", step);
    printf("saved %d\n", step), fflush(stdout), usleep(500000);
  }
  MPI_Finalize();
}
#endif
