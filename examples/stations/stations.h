/* Each rank but the first is a tide station, which posts a row into a table on rank 0. A row takes
 * two puts, and with any argument station 2 is killed between them. See docs/repairing.md. */
#include <mpi.h>
#include <signal.h>
#include <stddef.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

typedef struct {
  long posted;
  double level;
} Row;

static MPI_Win win;
static Row* table;
static int rank, size, doomed;

static void start(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  doomed = argc > 1 && rank == 2;
  MPI_Win_allocate(size * sizeof(Row), 1, MPI_INFO_NULL, MPI_COMM_WORLD, &table, &win);
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, rank, 0, win);
  memset(table, 0, size * sizeof(Row));
  MPI_Win_unlock(rank, win);
  MPI_Barrier(MPI_COMM_WORLD);
}

static void post_row(void) {
  static Row row;
  row = (Row){.posted = 1, .level = 1.5 * rank};
  MPI_Aint at = rank * sizeof(Row);
  MPI_Put(&row.posted, 1, MPI_LONG, 0, at + offsetof(Row, posted), 1, MPI_LONG, win);
  if (doomed) usleep(200000), raise(SIGKILL);
  MPI_Put(&row.level, 1, MPI_DOUBLE, 0, at + offsetof(Row, level), 1, MPI_DOUBLE, win);
}

static void print_mean(void) {
  long stations = 0;
  double sum = 0;
  for (int i = 0; i < size; i++) stations += table[i].posted, sum += table[i].level;
  printf("%ld stations, mean level %.2f m\n", stations, sum / stations);
}
