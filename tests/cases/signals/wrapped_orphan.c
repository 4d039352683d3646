/* Run by wrapped_orphan.sh. Each rank notes its process, and then locks its neighbour's window and
 * appends to a file, step by step. Rank 0 notes when it is told that rank 1 has failed. mpiexec -n
 * 2 */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

static void note(const char* name, int rank, long value) {
  char path[32];
  snprintf(path, sizeof path, "%s.%d", name, rank);
  FILE* file = fopen(path, "a");
  fprintf(file, "%ld\n", value), fclose(file);
}

int main(int argc, char** argv) {
  int rank;
  long *slot, step = 0;
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &slot, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  note("pid", rank, getpid());
  for (int error = 0; !error; usleep(10000)) {
    error = MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1 - rank, 0, win);
    if (!error)
      MPI_Put(&step, 1, MPI_LONG, 1 - rank, 0, 1, MPI_LONG, win),
          error = MPI_Win_unlock(1 - rank, win);
  }
  note("told", rank, 1);
  return MPI_Finalize();
}
