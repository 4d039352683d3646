/* Many storms, each a wave on a ring of water that a team of ranks shares. The program handles no
 * error, and gives the same bits however many of its machines die. docs/guide.md explains it.
 *
 *   mpicc storms.c -o storms
 *   mpiexec -n 12 --team-size 4 --spare-machines 1 ./storms [STORMS [STEPS [CELLS]]]
 */
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static int storms = 6, steps = 200, cells = 1000; /* cells are for each rank */
static int rank, ranks;
static double *eta, *flow; /* the level has a halo cell at each end, and the flow one more edge */
static double* halos;      /* a window with two cells for even steps and two for odd ones */
static MPI_Win win;

static void initialize(MPI_Count storm) {
  const double landfall = ranks * ((double)(storm * 37 % 101) + 0.5) / 101;
  for (int i = 0; i <= cells; i++) {
    const double distance = 20 * (rank + (double)i / cells - landfall);
    eta[i] = (double)(1 + storm % 3) / (1 + distance * distance);
    flow[i] = 0;
  }
}

static void put_edge(const double* edge, int neighbour, MPI_Aint place) {
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, neighbour, 0, win);
  MPI_Put(edge, 1, MPI_DOUBLE, neighbour, place, 1, MPI_DOUBLE, win);
  MPI_Win_unlock(neighbour, win);
}

static double mean_square(MPI_Comm team) {
  double sum = 0;
  for (int i = 1; i <= cells; i++) sum += eta[i] * eta[i];
  MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_DOUBLE, MPI_SUM, team);
  return sum / ranks / cells;
}

/* The sum sets the drag, and also shows that every rank has put its edges. */
static void advance(MPI_Comm team, MPI_Count step) {
  const MPI_Aint place = step % 2 * 2;
  put_edge(&eta[cells], (rank + 1) % ranks, place);
  put_edge(&eta[1], (rank + ranks - 1) % ranks, place + 1);
  const double drag = 1 - mean_square(team) / 1024;
  MPI_Win_lock(MPI_LOCK_SHARED, rank, 0, win);
  eta[0] = halos[place], eta[cells + 1] = halos[place + 1];
  MPI_Win_unlock(rank, win);
  for (int i = 0; i <= cells; i++) flow[i] = drag * flow[i] - (eta[i + 1] - eta[i]) / 2;
  for (int i = 1; i <= cells; i++) eta[i] -= (flow[i] - flow[i - 1]) / 2;
}

/* A rank that was expelled may still be writing, so each writes a file of its own. */
static void write_report(void) {
  char host[MPI_MAX_PROCESSOR_NAME], draft[MPI_MAX_PROCESSOR_NAME + 40];
  int length, is_done;
  MPI_Get_processor_name(host, &length);
  snprintf(draft, sizeof draft, "storms.txt.%s.%d", host, getpid());
  FILE* file = fopen(draft, "w");
  for (int storm = 0; file && storm < storms; storm++) {
    double result;
    MPIX_Queue_result("storms", storm, &result, &is_done);
    fprintf(file, "storm %d: %.16E\n", storm, result);
  }
  if (!file || fclose(file) != 0 || rename(draft, "storms.txt") != 0) {
    perror(draft);
    MPI_Abort(MPI_COMM_WORLD, 1);
  }
}

static void run_storms(MPI_Comm team) {
  MPIX_State_protect("eta", eta, cells + 2, MPI_DOUBLE);
  MPIX_State_protect("flow", flow, cells + 1, MPI_DOUBLE);
  for (MPI_Count storm, step;;) {
    MPIX_Queue_take(team, "storms", storms, sizeof(double), &storm);
    if (storm == MPIX_TASK_NONE) break;
    if (storm == MPIX_TASK_LAST) {
      if (rank == 0) write_report();
      continue;
    }
    char name[32];
    snprintf(name, sizeof name, "storms/%lld", (long long)storm);
    MPIX_State_restore(team, name, &step);
    if (step < 0) initialize(storm), step = 0;
    while (step < steps) {
      advance(team, step);
      MPIX_State_offer(team, name, ++step);
    }
    const double result = mean_square(team);
    MPIX_Queue_done(team, "storms", storm, &result);
  }
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  if (argc > 1) storms = atoi(argv[1]);
  if (argc > 2) steps = atoi(argv[2]);
  if (argc > 3) cells = atoi(argv[3]);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  eta = calloc(cells + 2, sizeof(double));
  flow = calloc(cells + 1, sizeof(double));
  if (cells < 1 || !eta || !flow) MPI_Abort(MPI_COMM_WORLD, 2);
  MPI_Win_allocate(4 * sizeof(double), sizeof(double), MPI_INFO_NULL, MPI_COMM_WORLD, &halos, &win);
  run_storms(MPI_COMM_WORLD);
  MPI_Win_free(&win);
  return MPI_Finalize();
}
