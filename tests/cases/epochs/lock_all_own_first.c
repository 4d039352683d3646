// No fault. Rank 2 moves one from A to B under both exclusive locks, and has A's for half a second
// first. A is rank 0 and B rank 1, or the other way round with "down". Meanwhile B reads itself
// and then A under MPI_Win_lock_all. With "reverse" rank 3 does that. The sum must be 0, and nobody
// may wait for long. With "control" rank 3 reads A first.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
static void hung(int s) {
  printf("RESULT name=lock_all_own_first ok=0 stuck=1\n"), fflush(stdout), _exit(1);
}
int main(int c, char** v) {
  int rank, control = 0, reverse = 0, A = 0;
  for (int i = 1; i < c; i++) {
    control |= !strcmp(v[i], "control"), reverse |= !strcmp(v[i], "reverse");
    A |= !strcmp(v[i], "down");
  }
  const int B = 1 - A, reader = control || reverse ? 3 : B;
  long *base, one = 1, minus = -1, cells[2] = {0, 0};
  MPI_Win w;
  MPI_Init(&c, &v), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &w), *base = 0;
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 2) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, A, 0, w);
    MPI_Put(&minus, 1, MPI_LONG, A, 0, 1, MPI_LONG, w), MPI_Win_flush(A, w);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 2) {
    usleep(500000);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, B, 0, w);
    MPI_Put(&one, 1, MPI_LONG, B, 0, 1, MPI_LONG, w);
    MPI_Win_unlock(B, w), MPI_Win_unlock(A, w);
  }
  if (rank == reader) {
    const int first = control ? A : B, second = 1 - first;
    signal(SIGALRM, hung), alarm(3);
    MPI_Win_lock_all(0, w);
    MPI_Get(&cells[first], 1, MPI_LONG, first, 0, 1, MPI_LONG, w), MPI_Win_flush(first, w);
    MPI_Get(&cells[second], 1, MPI_LONG, second, 0, 1, MPI_LONG, w);
    MPI_Win_unlock_all(w);
    alarm(0);
    printf("RESULT name=lock_all_own_first ok=%d a=%ld b=%ld\n", cells[A] == -1 && cells[B] == 1,
           cells[A], cells[B]);
  }
  MPI_Win_free(&w), MPI_Finalize();
  return 0;
}
