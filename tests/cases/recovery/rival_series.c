// mpiexec -n 20 rival_series [SEED]. In each round, three groups of two lose a rank each and
// compete for a new pool's spares. Two more ranks die at random moments, also while the pool
// closes. Every survivor of a new group must have joined it, and the pool must close for all, but
// not before the groups have finished.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

enum { kWorkers = 6 };

static void check(int holds, const char* what) {
  if (holds) return;
  printf("RESULT name=rival_series ok=0 %s\n", what), fflush(stdout);
  MPI_Abort(MPI_COMM_WORLD, 1);
}

static void die(int signal_number) { raise(SIGKILL); }

static void die_after(int microseconds) {
  signal(SIGALRM, die);
  setitimer(ITIMER_REAL, &(struct itimerval){.it_value.tv_usec = 1 + microseconds}, NULL);
}

static double host_time(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec + now.tv_nsec * 1e-9;
}

// The agreement would never end if a live member had joined another group instead.
static void make_whole(MPI_Comm group, MPI_Comm pool) {
  for (int flag = 1, refusals = 0; MPIX_Comm_agree(group, &flag) && refusals < 20;) {
    MPI_Comm whole;
    const int error = MPIX_Comm_replace(group, pool, &whole);
    check(!error || error == MPIX_ERR_NO_SPARE, "a replacement failed");
    refusals = error ? refusals + 1 : 0;
    if (error) usleep(10000);
    if (!error) MPI_Comm_free(&group), group = whole;
  }
  MPI_Comm_free(&group);
}

// Returns the survivors.
static MPI_Comm play_round(MPI_Comm pool, int size) {
  MPI_Comm group, survivors;
  int rank, flag = 1;
  MPI_Comm_rank(pool, &rank);
  const int place = (rank + rand() % size) % size;
  const int early = rand() % size, late = rand() % 2 ? 0 : rand() % size;
  const int delay = rand() % (100 << rand() % 8);
  MPI_Comm_split(pool, place < kWorkers ? place / 2 : MPI_UNDEFINED, 0, &group);
  MPIX_Comm_agree(pool, &flag);
  if (place < kWorkers && place % 2) die(0);
  if (rank == early) die_after(delay);
  double times[2];
  do {
    if (group != MPI_COMM_NULL) make_whole(group, pool);
    if (rank == late) die_after(delay);
    times[0] = host_time();
    check(!MPIX_Comm_spare(pool, &group), "a wait failed");
  } while (group != MPI_COMM_NULL);
  times[1] = -host_time();
  if (rank == early || rank == late) die(0);
  check(!MPIX_Comm_shrink(pool, &survivors), "the shrink failed");
  check(!MPI_Allreduce(MPI_IN_PLACE, times, 2, MPI_DOUBLE, MPI_MAX, survivors), "a rank was lost");
  check(times[0] <= -times[1], "the pool closed while a rank was at work");
  MPI_Comm_free(&pool);
  return survivors;
}

int main(int argc, char** argv) {
  MPI_Comm pool, group;
  int size, rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_dup(MPI_COMM_WORLD, &pool);
  srand(argc > 1 ? atoi(argv[1]) : 1);
  while (MPI_Comm_size(pool, &size), size > kWorkers) pool = play_round(pool, size);
  MPI_Comm_rank(pool, &rank);
  if (rand() >> rank & 1) {
    check(!MPIX_Comm_spare(pool, &group) && group == MPI_COMM_NULL, "the last pool did not close");
  }
  if (rank == 0) puts("RESULT name=rival_series ok=1");
  return MPI_Finalize();
}
