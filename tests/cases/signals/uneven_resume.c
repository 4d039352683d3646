// Each rank adds to its neighbour's counter under a lock, and notes any error.
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

static void note(const char* kind, int rank, const char* format, int value) {
  char draft[32], name[32];
  sprintf(draft, "draft.%d", rank);
  sprintf(name, "%s.%d", kind, rank);
  FILE* file = fopen(draft, "w");
  fprintf(file, format, value);
  fclose(file);
  rename(draft, name);
}

int main(int argc, char** argv) {
  MPI_Win win;
  long *cell, one = 1;
  int rank, size, errors = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Win_allocate(8, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &cell, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  note("pid", rank, "%d\n", getpid());
  for (int next = (rank + 1) % size; access("end", F_OK); usleep(20000)) {
    int error = MPI_Win_lock(MPI_LOCK_EXCLUSIVE, next, 0, win);
    if (!error) MPI_Accumulate(&one, 1, MPI_LONG, next, 0, 1, MPI_LONG, MPI_SUM, win);
    errors += error || MPI_Win_unlock(next, win);
  }
  note("errors", rank, "had %d errors\n", errors);
  MPI_Win_free(&win);
  return MPI_Finalize();
}
