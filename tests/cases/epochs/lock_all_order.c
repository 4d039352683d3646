// A program that orders its locks works as if they had blocked. -n 4, on one machine or four; no
// fault. Rank 2 moves money from A (rank 0) to B (rank 1) under both exclusive locks, taken in that
// order. Rank 3 reads A and then B under MPI_Win_lock_all. The sum is always 0, and nobody waits
// for long. flush: it calls MPI_Win_flush_all before the unlock. control: it takes two shared
// locks, in order.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
static void hung(int s) {
  printf("RESULT name=lock_all_order ok=0 stuck_in=MPI_Win_flush_all\n"), fflush(stdout), _exit(1);
}
int main(int argc, char** argv) {
  int rank, control = 0, flush = 0, A = 0, B = 1;
  for (int i = 1; i < argc; i++)
    control |= !strcmp(argv[i], "control"), flush |= !strcmp(argv[i], "flush");
  long *base, one = 1, minus = -1, a = 0, b = 0;
  MPI_Win w;
  MPI_Init(&argc, &argv), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &w), *base = 0;
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 2) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, A, 0, w);
    MPI_Accumulate(&minus, 1, MPI_LONG, A, 0, 1, MPI_LONG, MPI_SUM, w), MPI_Win_flush(A, w);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 2) {
    usleep(500000);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, B, 0, w);
    MPI_Accumulate(&one, 1, MPI_LONG, B, 0, 1, MPI_LONG, MPI_SUM, w);
    MPI_Win_unlock(B, w), MPI_Win_unlock(A, w);
  }
  if (rank == 3) {
    signal(SIGALRM, hung), alarm(5);
    control ? MPI_Win_lock(MPI_LOCK_SHARED, A, 0, w) : MPI_Win_lock_all(0, w);
    MPI_Get(&a, 1, MPI_LONG, A, 0, 1, MPI_LONG, w);
    if (control) MPI_Win_lock(MPI_LOCK_SHARED, B, 0, w);
    MPI_Get(&b, 1, MPI_LONG, B, 0, 1, MPI_LONG, w);
    if (flush) MPI_Win_flush_all(w);
    control ? (MPI_Win_unlock(B, w), MPI_Win_unlock(A, w)) : MPI_Win_unlock_all(w);
    alarm(0), printf("RESULT name=lock_all_order ok=%d a=%ld b=%ld\n", a + b == 0, a, b);
  }
  MPI_Win_free(&w), MPI_Finalize();
  return a + b != 0;
}
