// Machine 2 reads 2 MB from each rank of machine 1, which takes its link about 10 s, while their
// connections are reset every 3 s. A new connection repeats nothing, so the reads must end, as the
// same bytes do when they are put.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { BYTES = 2000000 };

int main(int argc, char** argv) {
  int rank, size, puts_instead = argc > 1 && !strcmp(argv[1], "puts");
  char* field;
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  const int each = size / 2, acts = puts_instead ? rank < each : rank >= each,
            first = puts_instead ? each : 0;
  char* copy = calloc(each, BYTES);
  MPI_Win_allocate(BYTES, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &field, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_Win_lock_all(0, win);
  for (int i = 0; acts && i < each; i++) MPI_Win_flush(first + i, win);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) puts("ready"), fflush(stdout);
  double began = MPI_Wtime();
  for (int i = 0; acts && i < each; i++) {
    if (puts_instead)
      MPI_Accumulate(copy + i * BYTES, BYTES, MPI_BYTE, first + i, 0, BYTES, MPI_BYTE, MPI_REPLACE,
                     win);
    else
      MPI_Get(copy + i * BYTES, BYTES, MPI_BYTE, first + i, 0, BYTES, MPI_BYTE, win);
  }
  int error = MPI_Win_unlock_all(win);
  MPI_Allreduce(MPI_IN_PLACE, &error, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  if (rank == 0) printf("done after=%.1fs error=%d\n", MPI_Wtime() - began, error), fflush(stdout);
  MPI_Win_free(&win);
  return MPI_Finalize();
}
