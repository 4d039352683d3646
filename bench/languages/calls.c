// Nanoseconds per call from C, on two ranks. calls.F90 and calls.py time the same calls.
#include <mpi.h>
#include <stdio.h>

enum { kLarge = 131072, kRounds = 7 };
static double source[kLarge], result[kLarge];
static MPI_Win win;
static int rank;

static void comm_rank(int cells) { MPI_Comm_rank(MPI_COMM_WORLD, &cells); }

static void put(int cells) { MPI_Put(source, cells, MPI_DOUBLE, 1, 0, cells, MPI_DOUBLE, win); }

static void epoch(int cells) {
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, win);
  put(cells);
  MPI_Win_unlock(1, win);
}

static void exchange(int cells) {
  MPI_Request requests[2];
  MPI_Irecv(result, cells, MPI_DOUBLE, 1 - rank, 0, MPI_COMM_WORLD, &requests[0]);
  MPI_Isend(source, cells, MPI_DOUBLE, 1 - rank, 0, MPI_COMM_WORLD, &requests[1]);
  MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
}

static void allreduce(int cells) {
  MPI_Allreduce(source, result, cells, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
}

// Prints the best round. Rank 1 waits in a barrier unless it takes part.
static void measure(const char* name, void (*call)(int), int cells, int repeats, int both) {
  double best = 1e9;
  for (int round = 0; round < kRounds && (rank == 0 || both); ++round) {
    const double start = MPI_Wtime();
    if (call == put) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, win);
    for (int i = 0; i < repeats; ++i) call(cells);
    if (call == put) MPI_Win_unlock(1, win);
    const double seconds = MPI_Wtime() - start;
    if (seconds < best) best = seconds;
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) printf("%s %.1f\n", name, best / repeats * 1e9);
}

int main(int argc, char** argv) {
  void* base;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int i = 0; i < kLarge; ++i) source[i] = 1;
  MPI_Win_allocate(sizeof source, sizeof *source, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  measure("comm_rank", comm_rank, 0, 200000, 0);
  measure("put_8B", put, 1, 50000, 0);
  measure("epoch_8B", epoch, 1, 2000, 0);
  measure("epoch_1MiB", epoch, kLarge, 30, 0);
  measure("exchange_8B", exchange, 1, 2000, 1);
  measure("exchange_1MiB", exchange, kLarge, 30, 1);
  measure("allreduce_8B", allreduce, 1, 2000, 1);
  measure("allreduce_1MiB", allreduce, kLarge, 30, 1);
  MPI_Win_free(&win);
  MPI_Finalize();
  return 0;
}
