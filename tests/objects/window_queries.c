// What windows answer about null handles, empty segments and memory that is not shared.
#include <string.h>

#include "harness/check.h"

static MPI_Aint size;

static char* query(MPI_Win win, int rank) {
  char* base;
  int unit;
  CHECK_MPI(MPI_Win_shared_query(win, rank, &size, &unit, &base));
  return base;
}

int main(int argc, char** argv) {
  int rank, length;
  char name[MPI_MAX_OBJECT_NAME], *base;
  MPI_Info scattered;
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_get_name(MPI_WIN_NULL, name, &length);
  CHECK(strcmp(name, "MPI_WIN_NULL") == 0);

  MPI_Win_allocate_shared(8 * rank, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  CHECK(query(win, 0) == query(win, 1));
  MPI_Win_free(&win);

  MPI_Info_create(&scattered);
  MPI_Info_set(scattered, "alloc_shared_noncontig", "true");
  MPI_Win_allocate_shared(8 * rank, 1, scattered, MPI_COMM_WORLD, &base, &win);
  CHECK(query(win, 0) == NULL && size == 0);
  CHECK(query(win, MPI_PROC_NULL) != NULL && size == 8);
  MPI_Win_free(&win);
  MPI_Info_free(&scattered);

  MPI_Win_allocate(8, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  CHECK(query(win, rank) == base && size == 8);
  CHECK(query(win, MPI_PROC_NULL) == (rank == 0 ? base : NULL) && size == (rank == 0 ? 8 : 0));
  MPI_Win_free(&win);
  return MPI_Finalize();
}
