// With MPI_BUFFER_AUTOMATIC, one long buffered message is received only at the end, while 400 MB of
// short ones are received at once. The sender must not keep the copies of those.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>

int main(int argc, char** argv) {
  const int control = argc > 1 && strcmp(argv[1], "control") == 0, longer = 2 << 20, shorter = 8000;
  char* data = calloc(longer, 1);
  int rank;
  struct rusage usage;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Buffer_attach(MPI_BUFFER_AUTOMATIC, 0);
  if (rank == 0) MPI_Bsend(data, longer, MPI_BYTE, 1, 1, MPI_COMM_WORLD);
  if (rank == 1 && control)
    MPI_Recv(data, longer, MPI_BYTE, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  for (int i = 0; i < 50000; ++i) {
    if (rank == 0) MPI_Bsend(data, shorter, MPI_BYTE, 1, 0, MPI_COMM_WORLD);
    if (rank == 1) MPI_Recv(data, shorter, MPI_BYTE, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  if (rank == 1 && !control)
    MPI_Recv(data, longer, MPI_BYTE, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  getrusage(RUSAGE_SELF, &usage);
  const int ok = usage.ru_maxrss < 100 << 10;
  if (rank == 0) printf("RESULT name=bsend_growth ok=%d peak_mib=%ld\n", ok, usage.ru_maxrss >> 10);
  MPI_Finalize();
  return !ok;
}
