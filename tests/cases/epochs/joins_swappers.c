// Ranks on many machines hold shared locks on rank 0, and replace one word there without a rest. So
// one of them is always being asked about a write. The last rank takes short shared locks, and
// touches only another word. Nobody wants an exclusive lock, so it must never wait for long.
// With "control" the others add to their word.
#include <mpi.h>
#include <stdio.h>
#include <string.h>

enum { kWord, kTurnsTaken };
enum { kTurns = 20, kPatienceSeconds = 10 };

static MPI_Win win;

static long fetch(long value, int word, MPI_Op op) {
  long found;
  MPI_Fetch_and_op(&value, &found, MPI_LONG, 0, word, op, win);
  MPI_Win_flush(0, win);
  return found;
}

static long write_until_done(MPI_Op op) {
  const double end = MPI_Wtime() + kPatienceSeconds;
  const long one = 1;
  long turns = 0;
  while (turns < kTurns && MPI_Wtime() < end) {
    MPI_Accumulate(&one, 1, MPI_LONG, 0, kWord, 1, MPI_LONG, op, win);
    turns = fetch(0, kTurnsTaken, MPI_NO_OP);
  }
  return turns;
}

int main(int argc, char** argv) {
  int rank, size;
  long* base;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Win_allocate(16, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  base[kWord] = base[kTurnsTaken] = 0;
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, win);
  fetch(0, kTurnsTaken, MPI_NO_OP);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == size - 1) {
    for (int turn = 0; turn < kTurns; ++turn) {
      MPI_Win_unlock(0, win);
      MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, win);
      fetch(1, kTurnsTaken, MPI_SUM);
    }
  } else {
    const int control = argc > 1 && !strcmp(argv[1], "control");
    const long turns = write_until_done(control ? MPI_SUM : MPI_REPLACE);
    if (rank == 0) printf("RESULT name=joins_swappers ok=%d turns=%ld\n", turns == kTurns, turns);
  }
  MPI_Win_unlock(0, win);
  MPI_Win_free(&win);
  return MPI_Finalize();
}
