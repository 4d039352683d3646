// Rank 1 starts more sends than it has credit for. Once rank 0 has taken the first half, all must
// end without their receives. Those then get the right bytes in order, one through a matched probe
// that came before the credit. Run with -n 2, and the bytes of a message.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char** argv) {
  static char all[3 << 20], got[sizeof all];
  static MPI_Request requests[1024];
  const int bytes = atoi(argv[1]), count = sizeof all / bytes, last = count - 1;
  int rank;
  MPI_Message claimed;
  alarm(20);
  for (size_t i = 0; i < sizeof all; ++i) all[i] = i % 251;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 1) {
    for (int i = 0; i < count; ++i)
      MPI_Isend(all + i * bytes, bytes, MPI_BYTE, 0, i == last, MPI_COMM_WORLD, &requests[i]);
    MPI_Waitall(count, requests, MPI_STATUSES_IGNORE);
    MPI_Barrier(MPI_COMM_WORLD);
  } else {
    MPI_Mprobe(1, 1, MPI_COMM_WORLD, &claimed, MPI_STATUS_IGNORE);
    for (int i = 0; i < last; ++i) {
      if (i == count / 2) MPI_Barrier(MPI_COMM_WORLD);
      MPI_Recv(got + i * bytes, bytes, MPI_BYTE, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
    MPI_Mrecv(got + last * bytes, bytes, MPI_BYTE, &claimed, MPI_STATUS_IGNORE);
    printf("RESULT name=pushed_offers ok=%d\n", !memcmp(got, all, count * bytes));
  }
  MPI_Finalize();
}
