/* A window of 1 GiB, of which 4 MiB were ever written, is saved. Zeros take no copies, so the save
 * must not use up the window's size in memory, which no check for MPI_ERR_NO_MEM sees. mpiexec -n 2
 * --machines 2. With "control" there is no save. */
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { kBytes = 1 << 30 };

static long resident_mib(char* start) {
  static unsigned char pages[kBytes / 4096];
  long count = 0, page = getpagesize();
  mincore(start - (long)start % page, kBytes, pages);
  for (long i = 0; i < kBytes / page; i++) count += pages[i] & 1;
  return count * page >> 20;
}

int main(int argc, char** argv) {
  int ok = 1, rank, control = argc > 1 && !strcmp(argv[1], "control");
  char* state;
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(rank == 0 ? kBytes : 0, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &state, &win);
  if (rank == 0) memset(state, 1, 4 << 20);
  long before = rank == 0 ? resident_mib(state) : 0;
  if (!control) MPIX_Win_checkpoint(win, "state", 1);
  MPI_Count step;
  if (!control) MPIX_Win_restore(win, "state", &step);
  sleep(2);
  if (rank == 0)
    printf("RESULT name=sparse_save ok=%d resident_before=%ld MiB, after=%ld MiB\n",
           ok = resident_mib(state) < 128, before, resident_mib(state));
  MPI_Win_free(&win);
  MPI_Finalize();
  return !ok;
}
