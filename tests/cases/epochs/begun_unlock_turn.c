// Independent epochs whose unlock has begun "cannot deadlock", on one window or many.
// Rank 0 writes a halo into two windows as the manual shows. Rank 1 reads both under
// MPI_Win_lock_all. With `control`, the reader takes shared locks on the target instead, in the
// same order. With `plain`, the writer unlocks each window before it locks the next.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { ROUNDS = 2000, TARGET = 2, PATIENCE = 15 };
static int rank;
static volatile int round_now;

static void stuck(int signal) {
  char line[120];
  write(1, line,
        sprintf(line, "RESULT name=begun_unlock_turn ok=0 rank=%d stuck_in_round=%d seconds=%d\n",
                rank, round_now, PATIENCE));
  _exit(1);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const int control = !strcmp(argv[argc - 1], "control"), plain = !strcmp(argv[argc - 1], "plain");
  MPI_Info info;
  MPI_Info_create(&info);
  MPI_Info_set(info, "mpix_assert_independent_epochs", "true");
  MPI_Win win[2];
  long *base[2], value[2];
  for (int w = 0; w < 2; w++) MPI_Win_allocate(8, 8, info, MPI_COMM_WORLD, &base[w], &win[w]);
  signal(SIGALRM, stuck);
  MPI_Barrier(MPI_COMM_WORLD);
  for (round_now = 0; round_now < ROUNDS && rank < 2; round_now++) {
    alarm(PATIENCE);
    if (rank == 0) {
      for (int w = 0; w < 2; w++) {
        value[w] = round_now;
        MPI_Win_lock(MPI_LOCK_EXCLUSIVE, TARGET, 0, win[w]);
        MPI_Put(&value[w], 1, MPI_LONG, TARGET, 0, 1, MPI_LONG, win[w]);
        plain ? MPI_Win_unlock(TARGET, win[w]) : MPIX_Win_unlock_begin(TARGET, win[w]);
      }
      for (int w = 0; w < 2 && !plain; w++) MPI_Win_unlock(TARGET, win[w]);
    } else {
      for (int w = 1; w >= 0; w--) {
        control ? MPI_Win_lock(MPI_LOCK_SHARED, TARGET, 0, win[w]) : MPI_Win_lock_all(0, win[w]);
        MPI_Get(&value[w], 1, MPI_LONG, TARGET, 0, 1, MPI_LONG, win[w]);
      }
      for (int w = 0; w < 2; w++)
        control ? MPI_Win_unlock(TARGET, win[w]) : MPI_Win_unlock_all(win[w]);
    }
  }
  alarm(0);
  MPI_Barrier(MPI_COMM_WORLD);
  for (int w = 0; w < 2; w++) MPI_Win_free(&win[w]);
  if (rank == 0) puts("RESULT name=begun_unlock_turn ok=1");
  MPI_Finalize();
}
