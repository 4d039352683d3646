// A program that orders its locks works as if they had blocked. -n 3 --machines 3, no fault.
// Rank 0 moves money between accounts at ranks 1 and 2, holding both locks, and unlocks in reverse
// order in one round trip. Rank 2 audits under both locks, taken in the same order. The sum is
// always 0. control: no MPIX_Win_unlock_begin.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int rank, control = !strcmp(argv[argc - 1], "control"), done = 0;
  long *base, one = 1, minus = -1, a, b, wrong = 0, audits = 0;
  MPI_Win w;
  MPI_Request end;
  MPI_Init(&argc, &argv), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &w), *base = 0;
  MPI_Barrier(MPI_COMM_WORLD);
  for (int round = 0; rank == 0 && round < 20008; round++) {
    if (round >= 20000) sleep(1);  // the first request on an idle link takes two round trips
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, w),
        MPI_Accumulate(&minus, 1, MPI_LONG, 1, 0, 1, MPI_LONG, MPI_SUM, w);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 2, 0, w),
        MPI_Accumulate(&one, 1, MPI_LONG, 2, 0, 1, MPI_LONG, MPI_SUM, w);
    if (!control) MPIX_Win_unlock_begin(2, w), MPIX_Win_unlock_begin(1, w);
    MPI_Win_unlock(2, w), MPI_Win_unlock(1, w);
  }
  MPI_Ibarrier(MPI_COMM_WORLD, &end);
  for (; !done; MPI_Test(&end, &done, MPI_STATUS_IGNORE)) {
    if (rank != 2) {
      usleep(10000);
      continue;
    }
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, w), MPI_Get(&a, 1, MPI_LONG, 1, 0, 1, MPI_LONG, w);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 2, 0, w), MPI_Get(&b, 1, MPI_LONG, 2, 0, 1, MPI_LONG, w);
    MPI_Win_unlock(2, w), MPI_Win_unlock(1, w);
    wrong += a + b != 0, audits++;
  }
  if (rank == 2)
    printf("RESULT name=early_unlock ok=%d wrong_sums=%ld of %ld\n", !wrong, wrong, audits);
  MPI_Win_free(&w), MPI_Finalize();
  return wrong != 0;
}
