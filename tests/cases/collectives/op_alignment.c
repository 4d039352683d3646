// A user's operator on a 16-byte-aligned value, described as two doubles (as PETSc describes
// __float128) or as bytes. "control" describes it by a type whose alignment MPI knows.
#include <mpi.h>
#include <stdio.h>
#include <string.h>
static void sum(void* in, void* inout, int* n, MPI_Datatype* type) {
  __float128 *a = in, *b = inout;
  for (int i = 0; i < *n; ++i) b[i] += a[i];
}
int main(int argc, char** argv) {
  int rank, size, ok = 1;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Datatype quad;
  if (argc > 1 && !strcmp(argv[1], "control"))
    MPI_Type_contiguous(1, MPI_LONG_DOUBLE, &quad);
  else
    MPI_Type_contiguous(2, MPI_DOUBLE, &quad);
  MPI_Type_commit(&quad);
  MPI_Op op;
  MPI_Op_create(sum, 1, &op);
  for (int step = 1; step <= 20; ++step) {
    __float128 mine = step, total;
    MPI_Allreduce(&mine, &total, 1, quad, op, MPI_COMM_WORLD);
    ok &= total == step * size;
    if (rank == 0) fprintf(stderr, "%d ", step);
  }
  if (rank == 0) printf("\nRESULT name=op_alignment ok=%d\n", ok);
  MPI_Finalize();
  return !ok;
}
