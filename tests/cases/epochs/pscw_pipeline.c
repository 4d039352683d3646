/* Cost of one post/start/complete/wait hand-off of 8 bytes down a chain of ranks (a wavefront
 * sweep), beside the same chain made of MPI_Ssend and MPI_Recv, which needs the same handshake.
 * Best of 5 rounds each. ok=1 if the epoch costs at most twice the message, or under 5
 * microseconds. mpiexec -n 8, and again with --machines 4 (one rank per core) */
#include <mpi.h>
#include <stdio.h>

enum { ROWS = 4000 };
static int rank, size;
static double* cell;
static MPI_Win win;
static MPI_Group before, after;

static void by_epochs(void) {
  double value = 1;
  if (rank > 0) MPI_Win_post(before, 0, win), MPI_Win_wait(win), value += *cell;
  if (rank == size - 1) return;
  MPI_Win_start(after, 0, win);
  MPI_Put(&value, 1, MPI_DOUBLE, rank + 1, 0, 1, MPI_DOUBLE, win);
  MPI_Win_complete(win);
}
static void by_messages(void) {
  double value = 1;
  if (rank > 0) MPI_Recv(&value, 1, MPI_DOUBLE, rank - 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (rank < size - 1) MPI_Ssend(&value, 1, MPI_DOUBLE, rank + 1, 0, MPI_COMM_WORLD);
}
static double microseconds(void (*row)(void)) {
  double best = 1e9;
  for (int round = 0; round < 5; round++) {
    MPI_Barrier(MPI_COMM_WORLD);
    double start = MPI_Wtime();
    for (int i = 0; i < ROWS; i++) row();
    MPI_Barrier(MPI_COMM_WORLD);
    double each = (MPI_Wtime() - start) * 1e6 / ROWS;
    if (each < best) best = each;
  }
  return best;
}

int main(int argc, char** argv) {
  MPI_Group all;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Win_allocate(sizeof *cell, sizeof *cell, MPI_INFO_NULL, MPI_COMM_WORLD, &cell, &win);
  MPI_Win_get_group(win, &all);
  int left = (rank + size - 1) % size, right = (rank + 1) % size;
  MPI_Group_incl(all, 1, &left, &before);
  MPI_Group_incl(all, 1, &right, &after);
  double epochs = microseconds(by_epochs), messages = microseconds(by_messages);
  int ok = epochs <= 2 * messages || epochs < 5;
  MPI_Bcast(&ok, 1, MPI_INT, 0, MPI_COMM_WORLD);
  if (rank == 0)
    printf("RESULT name=pscw_pipeline ok=%d pscw_us=%.1f ssend_us=%.1f\n", ok, epochs, messages);
  MPI_Win_free(&win);
  MPI_Finalize();
  return !ok;
}
