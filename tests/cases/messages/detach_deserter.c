// Rank 1 has an error and finalizes. Rank 0's MPI_Buffer_detach must end, though its long message
// for that rank is never received. Run with -n 2.
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  static char field[4 << 20];
  int rank, size;
  void* buffer;
  alarm(15);
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0) {
    MPI_Buffer_attach(MPI_BUFFER_AUTOMATIC, 0);
    MPI_Bsend(field, sizeof field, MPI_BYTE, 1, 0, MPI_COMM_WORLD);
    printf("RESULT name=detach_deserter ok=%d\n", !MPI_Buffer_detach(&buffer, &size));
  } else {
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Send(NULL, 0, MPI_INT, 2, 0, MPI_COMM_WORLD);
  }
  return MPI_Finalize();
}
