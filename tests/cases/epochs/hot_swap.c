// Under MPI_Win_lock_all, every rank swaps its own numbers into one word of rank 0. The ranks
// beside it never rest, so they overtake each far swap while its origin is asked about it. The far
// ranks must finish all the same, and each number that went in must come out.
#include <mpi.h>
#include <stdio.h>

enum { kWord, kFinished };
enum { kNearRanks = 2, kFarSwaps = 500 };

static MPI_Win win;

static long fetch(long value, int word, MPI_Op op) {
  long found;
  MPI_Fetch_and_op(&value, &found, MPI_LONG, 0, word, op, win);
  MPI_Win_flush(0, win);
  return found;
}

int main(int argc, char** argv) {
  int rank, size;
  long *base, balance = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Win_allocate(16, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  base[kWord] = base[kFinished] = 0;
  MPI_Win_lock_all(0, win);
  MPI_Barrier(MPI_COMM_WORLD);
  const int is_near = rank < kNearRanks;
  for (long i = 1; is_near ? fetch(0, kFinished, MPI_NO_OP) < size - kNearRanks : i <= kFarSwaps;
       ++i) {
    const long mine = i * size + rank;
    balance += mine - fetch(mine, kWord, MPI_REPLACE);
  }
  if (!is_near) fetch(1, kFinished, MPI_SUM);
  MPI_Allreduce(MPI_IN_PLACE, &balance, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
  if (rank == 0) printf("RESULT name=hot_swap ok=%d\n", balance == fetch(0, kWord, MPI_NO_OP));
  MPI_Win_unlock_all(win);
  MPI_Win_free(&win);
  return MPI_Finalize();
}
