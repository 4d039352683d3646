// No fault. Rank 2 locks ranks 0 and 1 exclusively, in rank order. Rank 1 reads one word of rank 0
// under MPI_Win_lock_all. Nobody may wait for long. With "control" rank 3 is the reader. With
// "reverse" it is too, and reads rank 1 before rank 0.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
static void hung(int s) {
  printf("RESULT name=lock_all_own_first ok=0 stuck_in=MPI_Win_unlock_all\n"), fflush(stdout),
      _exit(1);
}
int main(int c, char** v) {
  const int control = !strcmp(v[c - 1], "control"), reverse = !strcmp(v[c - 1], "reverse");
  int rank, reader = control || reverse ? 3 : 1;
  long *base, one = 1, a = 0, b;
  MPI_Win w;
  MPI_Init(&c, &v), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &w), *base = 0;
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 2) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, w);
    MPI_Put(&one, 1, MPI_LONG, 0, 0, 1, MPI_LONG, w), MPI_Win_flush(0, w);
  }
  if (rank == reader) {
    MPI_Win_lock_all(0, w);
    if (reverse) MPI_Get(&b, 1, MPI_LONG, 1, 0, 1, MPI_LONG, w), MPI_Win_flush(1, w);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 2) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, w);
    MPI_Put(&one, 1, MPI_LONG, 1, 0, 1, MPI_LONG, w);
    MPI_Win_unlock(1, w), MPI_Win_unlock(0, w);
  }
  if (rank == reader) {
    signal(SIGALRM, hung), alarm(2);
    MPI_Get(&a, 1, MPI_LONG, 0, 0, 1, MPI_LONG, w);
    MPI_Win_unlock_all(w);
    alarm(0), printf("RESULT name=lock_all_own_first ok=%d a=%ld\n", a == 1, a);
  }
  MPI_Win_free(&w), MPI_Finalize();
  return 0;
}
