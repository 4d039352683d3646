/* A region of no bytes overlaps nothing. Attaching or detaching one in a dynamic window must not
 * disturb any other region. Three orders are tried: two empty arrays at one address, an empty one
 * before its neighbour, and one after it. mpiexec -n 2, with or without --machines 2. */
#include <mpi.h>
#include <stdio.h>

int main(int argc, char** argv) {
  static float tracers[50];
  int rank, errors[3] = {0, 0, 0};
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int order = 0; order < 3; order++) {
    void* base = tracers;
    MPI_Aint sizes[3][2] = {{0, 0}, {0, sizeof tracers}, {sizeof tracers, 0}}, address;
    float value = 1 + order;
    MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_WORLD, &win);
    MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
    for (int i = 0; i < 2; i++)
      errors[order] += MPI_Win_attach(win, base, sizes[order][i]) != MPI_SUCCESS;
    MPI_Get_address(&tracers[7], &address);
    MPI_Bcast(&address, 1, MPI_AINT, 1, MPI_COMM_WORLD);
    if (rank == 0 && order > 0) {
      MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, win);
      MPI_Put(&value, 1, MPI_FLOAT, 1, address, 1, MPI_FLOAT, win);
      errors[order] += MPI_Win_unlock(1, win) != MPI_SUCCESS;
    }
    MPI_Barrier(MPI_COMM_WORLD);
    for (int i = 0; i < 2; i++) errors[order] += MPI_Win_detach(win, base) != MPI_SUCCESS;
    MPI_Win_free(&win);
  }
  MPI_Allreduce(MPI_IN_PLACE, errors, 3, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  MPI_Finalize();
  int ok = !errors[0] && !errors[1] && !errors[2];
  if (!rank)
    printf("RESULT name=empty_region ok=%d two_empty=%d empty_first=%d empty_second=%d\n", ok,
           errors[0], errors[1], errors[2]);
  return !rank && !ok;
}
