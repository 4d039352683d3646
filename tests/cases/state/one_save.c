// Saves 64 MiB of noise a rank, and says how that went.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

enum { kCells = 8 << 20 };

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  double* field = malloc(kCells * sizeof *field);
  for (int i = 0; i < kCells; ++i) field[i] = drand48();
  MPIX_State_protect("field", field, kCells, MPI_DOUBLE);
  int class, rank;
  MPI_Error_class(MPIX_State_save(MPI_COMM_WORLD, "sea", 1), &class);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0)
    puts(class == MPI_SUCCESS ? "saved" : class == MPI_ERR_NO_MEM ? "no memory" : "error");
  MPI_Finalize();
}
