// Under `ulimit -f`, ranks make and free shared windows that always fit together.
//   (default)  Each rank does so by itself, over and over. "control" keeps frees and allocations
//   apart. after      Rank 1 makes a window alone, just after it has freed one with rank 0. merge
//   The ranks free a window each at once, and then make one of the same total size.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static int rank, round_now;

static MPI_Win make(MPI_Comm comm, MPI_Aint bytes) {
  MPI_Win win;
  char* base;
  if (MPI_Win_allocate_shared(bytes, 1, MPI_INFO_NULL, comm, &base, &win) != MPI_SUCCESS) {
    printf("rank %d has no memory in round %d\n", rank, round_now);
    fflush(stdout);
    MPI_Abort(MPI_COMM_WORLD, 3);
  }
  return win;
}

int main(int argc, char** argv) {
  int size;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
  const MPI_Aint total = atol(argv[1]) << 20;
  const char* how = argv[3];
  const int control = strstr(how, "control") != NULL;
  for (; round_now < atoi(argv[2]); ++round_now) {
    MPI_Win win;
    if (!strstr(how, "after") || rank == 1) {
      win = make(MPI_COMM_SELF, strstr(how, "after") ? total : total / size);
      if (strstr(how, "merge") || (control && !strstr(how, "after"))) MPI_Barrier(MPI_COMM_WORLD);
      const int turns = strstr(how, "merge") && control;
      for (int i = 0; turns && i < rank; ++i) MPI_Barrier(MPI_COMM_WORLD);
      MPI_Win_free(&win);
      for (int i = rank; turns && i < size; ++i) MPI_Barrier(MPI_COMM_WORLD);
    }
    if (strstr(how, "after") || strstr(how, "merge")) {
      win = make(MPI_COMM_WORLD, total / size);
      MPI_Win_free(&win);
    }
    if (control) MPI_Barrier(MPI_COMM_WORLD);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) puts("done");
  return MPI_Finalize();
}
