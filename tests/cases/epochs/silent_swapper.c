// Under shared locks, ranks swap values into one word of rank 0, which uses another word itself.
// The script cuts the far ranks off, most likely while one of them is asked about a swap. The near
// ranks need nothing from them, so they must go on. No rank has an error handler.
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

enum { kNearRanks = 2, kPatienceSeconds = 3 };

int main(int argc, char** argv) {
  int rank;
  long *base, found;
  const long one = 1;
  double longest = 0;
  MPI_Win win;
  MPI_Init(&argc, &argv);
  setlinebuf(stdout);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(16, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, win);
  MPI_Get(&found, 1, MPI_LONG, 0, 0, 1, MPI_LONG, win);
  MPI_Win_flush(0, win);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) puts("ready");
  while (access("healed", F_OK) != 0) {
    const double began = MPI_Wtime();
    MPI_Fetch_and_op(&one, &found, MPI_LONG, 0, rank == 0, MPI_REPLACE, win);
    MPI_Win_flush(0, win);
    if (MPI_Wtime() - began > longest) longest = MPI_Wtime() - began;
  }
  if (rank < kNearRanks)
    printf("RESULT name=silent_swapper ok=%d longest=%.2f\n", longest < kPatienceSeconds, longest);
  MPI_Win_unlock(0, win);
  MPI_Win_free(&win);
  return MPI_Finalize();
}
