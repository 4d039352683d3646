/* Each step takes 2 s, and ends with offers of two names. With "control" each name has a
 * communicator of its own. */
#include <mpi-ext.h>
#include <mpi.h>
#include <stdlib.h>
#include <unistd.h>
enum { N = 1000000 };
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm other = MPI_COMM_WORLD;
  static double ocean[N], ice[N];
  if (argc > 1) MPI_Comm_dup(MPI_COMM_WORLD, &other);
  for (int step = 1; step <= 8; step++) {
    for (long i = 0; i < N; i++) ocean[i] = drand48(), ice[i] = drand48();
    sleep(2);
    MPIX_State_protect("field", ocean, N, MPI_DOUBLE),
        MPIX_State_offer(MPI_COMM_WORLD, "ocean", step);
    MPIX_State_protect("field", ice, N, MPI_DOUBLE), MPIX_State_offer(other, "ice", step);
  }
  MPI_Finalize();
}
