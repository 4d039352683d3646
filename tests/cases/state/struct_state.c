/* 3 million particles of 40 bytes, protected with their struct type, which has two gaps. With
 * "control", as bytes. */
#include <mpi-ext.h>
#include <mpi.h>
#include <stddef.h>
#include <stdio.h>
#include <stdlib.h>
typedef struct {
  int id;
  double x, y;
  char kind;
  double age;
} Particle;
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  const long n = 3000000;
  Particle* all = calloc(n, sizeof *all);
  for (long i = 0; i < n; i++) all[i] = (Particle){i, i * 0.5, i * 0.25, 1, 0};
  MPI_Datatype type, types[] = {MPI_INT, MPI_DOUBLE, MPI_CHAR, MPI_DOUBLE};
  MPI_Aint places[] = {offsetof(Particle, id), offsetof(Particle, x), offsetof(Particle, kind),
                       offsetof(Particle, age)};
  MPI_Type_create_struct(4, (int[]){1, 2, 1, 1}, places, types, &type), MPI_Type_commit(&type);
  argc > 1 ? MPIX_State_protect("particles", all, n * sizeof *all, MPI_BYTE)
           : MPIX_State_protect("particles", all, n, type);
  MPI_Count step;
  MPIX_State_offer(MPI_COMM_WORLD, "drift", 1);
  MPIX_State_restore(MPI_COMM_WORLD, "drift", &step);
  printf("restored %lld\n", (long long)step);
  MPI_Finalize();
}
