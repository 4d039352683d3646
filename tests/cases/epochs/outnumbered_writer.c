// Rank 0 reads rank 4 under MPI_Win_lock_all. Ranks 4 and 5 are then cut off from the majority, and
// a writer on their side updates both without its turn. Only rank 5 returns. The reader's epoch
// must not succeed with the old value of one and the new value of the other.
// The argument is the writer's rank, or -1 for none. Then the epoch must succeed.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { kReader = 0, kFirst = 4, kSecond = 5 };
static MPI_Win win, other;

static void await_file(const char* name) {
  while (access(name, F_OK) != 0) usleep(1000);
}

static void await_state(int rank, int wanted) {
  for (int state = -1; state != wanted; usleep(1000)) {
    MPIX_Comm_rank_state(MPI_COMM_WORLD, rank, &state);
  }
}

static void await_contact(int rank) {
  do {
    usleep(1000);
    MPI_Win_lock(MPI_LOCK_SHARED, rank, 0, other);
  } while (MPI_Win_unlock(rank, other) != MPI_SUCCESS);
}

static int update_both(long value) {
  int reports, error = 0;
  for (int target = kFirst; target <= kSecond; target++) {
    while (MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, win) == MPIX_ERR_LOCK_RECLAIMED) continue;
    MPIX_Win_reclaim_count(win, target, &reports);
    MPI_Put(&value, 1, MPI_LONG, target, 0, 1, MPI_LONG, win);
  }
  for (int target = kFirst; target <= kSecond; target++) error |= MPI_Win_unlock(target, win);
  return error;
}

int main(int argc, char** argv) {
  const int writer = atoi(argv[1]);
  int rank;
  long *base, first = -1, second = -1;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &other);
  MPI_Win_set_errhandler(other, MPI_ERRORS_RETURN);
  for (int each = kFirst; each <= kSecond; each++) {
    if (rank == each) update_both(1);  // in their turn, which must not count
    MPI_Barrier(MPI_COMM_WORLD);
  }
  if (rank == kReader) {
    MPI_Win_lock_all(0, win);
    MPI_Get(&first, 1, MPI_LONG, kFirst, 0, 1, MPI_LONG, win);
    MPI_Win_flush_all(win);
    puts("ready"), fflush(stdout);
    await_state(kFirst, MPIX_RANK_UNREACHABLE);
    await_state(kSecond, MPIX_RANK_UNREACHABLE);
    await_file("return");
    await_contact(kSecond);
    MPI_Get(&second, 1, MPI_LONG, kSecond, 0, 1, MPI_LONG, win);
    const int error = MPI_Win_unlock_all(win);
    printf("RESULT name=outnumbered_writer ok=%d first=%ld second=%ld error=%d\n",
           writer >= 0 ? error == MPIX_ERR_LOCK_LOST : error == MPI_SUCCESS && first == second,
           first, second, error);
    fclose(fopen("done", "w"));
  } else if (rank == writer) {
    await_state(kReader, MPIX_RANK_UNREACHABLE);
    if (update_both(2) == MPI_SUCCESS) fclose(fopen("updated", "w"));
  }
  if (rank == kSecond) {
    await_state(kFirst, MPIX_RANK_UNREACHABLE);  // or it would bring word of the first
    fclose(fopen("return", "w"));
  }
  await_file("done");
  MPI_Win_free(&win);
  MPI_Win_free(&other);
  return MPI_Finalize();
}
