// Rank 0 cancels 200,000 sends that rank 1 has read. That must not cost rank 1 a search for each,
// which takes a minute of processor time. The first is long, and has sent some bytes.
#include <mpi.h>
#include <stdio.h>
#include <time.h>

enum { kSends = 200000 };

int main(int argc, char** argv) {
  static MPI_Request requests[kSends];
  static char field[1 << 20];
  int rank, is_any_left;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const int sends = rank == 0 ? kSends : 0;
  for (int i = 0; i < sends; ++i)
    MPI_Issend(field, i == 0 ? sizeof field : 0, MPI_BYTE, 1, 0, MPI_COMM_WORLD, &requests[i]);
  MPI_Barrier(MPI_COMM_WORLD);
  for (int i = 0; i < sends; ++i) MPI_Cancel(&requests[i]);
  MPI_Waitall(sends, requests, MPI_STATUSES_IGNORE);
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Iprobe(0, 0, MPI_COMM_WORLD, &is_any_left, MPI_STATUS_IGNORE);
  const double used = (double)clock() / CLOCKS_PER_SEC;
  if (rank == 1)
    printf("RESULT name=many_cancels ok=%d seconds=%.1f\n", !is_any_left && used < 15, used);
  return MPI_Finalize();
}
