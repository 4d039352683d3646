// Rank 2 dies with 5 added to rank 0's counter. Rank 1 takes the 5 off again and calls
// MPIX_Win_repaired, which "does both or neither". If that succeeds, rank 0 must not find rank 2's
// report again. See repair_unheard.sh.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static void tell(const char* file) { fclose(fopen(file, "w")); }
static void await(const char* file) {
  while (access(file, F_OK)) usleep(1000);
}

// Under the lock. Returns how many reports of rank 2 it has undone.
static int undo(MPI_Win win) {
  static const long minus = -5;
  int count = 0, undone = 0;
  MPIX_Win_reclaim_count(win, 0, &count);
  for (int i = 0; i < count; i++) {
    int origin, cause, flags = 0;
    MPI_Count ranges;
    MPI_Aint offset, length;
    MPIX_Win_reclaim_info(win, 0, i, &origin, &cause, &ranges);
    MPIX_Win_reclaim_ranges(win, 0, i, 1, &offset, &length, &flags);
    printf("report: origin %d, cause %d, %d ranges, flags %d\n", origin, cause, (int)ranges, flags);
    if (origin == 2)
      undone += !MPI_Accumulate(&minus, 1, MPI_LONG, 0, 0, 1, MPI_LONG, MPI_SUM, win);
  }
  return undone;
}

int main(int argc, char** argv) {
  const int during = strcmp(argv[1], "during") == 0;
  int rank, error = -1;
  long *counter, five = 5;
  MPI_Win win;
  setvbuf(stdout, NULL, _IOLBF, 0);
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &counter, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  *counter = 0;
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 2) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    MPI_Accumulate(&five, 1, MPI_LONG, 0, 0, 1, MPI_LONG, MPI_SUM, win);
    MPI_Win_flush_local(0, win);
    tell("added");
    raise(SIGKILL);
  } else if (rank == 1) {
    await("added");
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    undo(win);
    MPI_Win_flush_local(0, win);
    puts("ready");
    await("go");
    error = MPIX_Win_repaired(win, 0);
    printf("repaired %d, unlock %d\n", error, MPI_Win_unlock(0, win));
    if (!error) tell("succeeded");
    tell("returned");
    if (!during) MPI_Send(0, 0, MPI_INT, 0, 0, MPI_COMM_WORLD);
  } else {
    await("returned");
    if (!during) MPI_Recv(0, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win)) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    int again = undo(win), succeeded = !access("succeeded", F_OK);
    tell("looked");
    MPIX_Win_repaired(win, 0);
    printf("RESULT name=repair_unheard ok=%d succeeded=%d found_again=%d counter=%ld\n",
           succeeded ? !again : !during, succeeded, again, *counter);
    MPI_Win_unlock(0, win);
  }
  MPI_Finalize();
}
