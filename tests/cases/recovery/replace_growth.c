// Two ranks replace their communicator and free the old one, again and again. A rank's heap must
// grow by less than 200 bytes a round. "control" shrinks the communicator instead.
#include <malloc.h>
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
enum { WARM_UP = 200, ROUNDS = 1000 };

static long heap_bytes(void) {
  const struct mallinfo2 heap = mallinfo2();
  return (long)(heap.uordblks + heap.hblkhd);
}

int main(int argc, char** argv) {
  const int control = !strcmp(argv[argc - 1], "control");
  long before = 0;
  MPI_Comm comm, next;
  MPI_Init(&argc, &argv);
  MPI_Comm_dup(MPI_COMM_WORLD, &comm);
  for (int round = -WARM_UP; round < ROUNDS; round++) {
    if (round == 0) before = heap_bytes();
    control ? MPIX_Comm_shrink(comm, &next) : MPIX_Comm_replace(comm, MPI_COMM_WORLD, &next);
    MPI_Comm_free(&comm);
    comm = next;
  }
  const long each = (heap_bytes() - before) / ROUNDS;
  printf("RESULT name=replace_growth ok=%d bytes_a_round=%ld\n", each < 200, each);
  MPI_Comm_free(&comm);
  return MPI_Finalize();
}
