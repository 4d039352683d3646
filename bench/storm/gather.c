// Rank 0 prints the standard input of every rank, in their order. It brings a run's records
// together where no folder is shared.
#include <mpi.h>
#include <stdio.h>

int main(int argc, char** argv) {
  static char piece[1 << 16];
  int rank = 0;
  int ranks = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  for (int from = rank; from < (rank == 0 ? ranks : rank + 1); ++from) {
    for (int bytes = 1; bytes > 0;) {
      if (from == rank) {
        bytes = (int)fread(piece, 1, sizeof piece, stdin);
      } else {
        MPI_Status status;
        MPI_Recv(piece, sizeof piece, MPI_CHAR, from, 0, MPI_COMM_WORLD, &status);
        MPI_Get_count(&status, MPI_CHAR, &bytes);
      }
      if (rank == 0) {
        fwrite(piece, 1, (size_t)bytes, stdout);
      } else {
        MPI_Ssend(piece, bytes, MPI_CHAR, 0, 0, MPI_COMM_WORLD);
      }
    }
  }
  return MPI_Finalize();
}
