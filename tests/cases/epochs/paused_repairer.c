// A holder is paused inside MPIX_Win_repaired, and loses its lock. The call gives
// MPIX_ERR_LOCK_LOST, so whatever was applied since the last successful flush must be in its
// report. The program does as the manual says: it rolls the report back, and redoes the epoch. Each
// cell must then be 1. With `control`, the same pause strikes in MPI_Win_flush instead.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { TARGET, REPAIRER, NEXT, TRIALS = 14 };
static const long one = 1, zero = 0;
static volatile long fetched, ticks_left;
static int control;
static MPI_Win win;

// The fetched value shows that the call's first round trip is over. The pause comes a tick later.
static void tick(int number) {
  if (ticks_left > 0 && (control || fetched >= 0) && --ticks_left == 0)
    ualarm(0, 0), raise(SIGSTOP);
}

// Adds 1 to the cell, and is paused in the call that completes that.
static int add_and_pause(int cell) {
  int reports, pid = getpid();
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, TARGET, 0, win);
  MPIX_Win_reclaim_count(win, TARGET, &reports);  // of the trial before
  MPI_Send(&pid, 1, MPI_INT, NEXT, 0, MPI_COMM_WORLD);
  fetched = -1, ticks_left = control ? 1 : 2;
  MPI_Fetch_and_op(&one, (long*)&fetched, MPI_LONG, TARGET, cell, MPI_SUM, win);
  ualarm(1, 20 + 10 * (cell % 4));
  int error = control ? MPI_Win_flush(TARGET, win) : MPIX_Win_repaired(win, TARGET);
  while (ticks_left > 0) {
  }
  MPI_Win_unlock(TARGET, win);
  return error;
}

// Returns whether the newest report had the cell.
static int roll_back(int cell) {
  int reports = 0, origin, cause, flags = -1;
  MPI_Count ranges = 0;
  MPI_Aint offset = -1, length;
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, TARGET, 0, win);
  MPIX_Win_reclaim_count(win, TARGET, &reports);
  MPIX_Win_reclaim_info(win, TARGET, reports - 1, &origin, &cause, &ranges);
  MPIX_Win_reclaim_ranges(win, TARGET, reports - 1, 1, &offset, &length, &flags);
  if (ranges > 0 && flags == 0)
    MPI_Put(&zero, 1, MPI_LONG, TARGET, offset / sizeof(long), 1, MPI_LONG, win);
  MPI_Win_unlock(TARGET, win);
  return offset == cell * (MPI_Aint)sizeof(long);
}

int main(int argc, char** argv) {
  control = argc > 1 && !strcmp(argv[1], "control");
  int rank, refused = 0, wrong = 0, trial;
  long* cells;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(TRIALS * sizeof(long), sizeof(long), MPI_INFO_NULL, MPI_COMM_WORLD, &cells,
                   &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  memset(cells, 0, TRIALS * sizeof(long)), signal(SIGALRM, tick);
  MPI_Barrier(MPI_COMM_WORLD);
  for (trial = 0; trial < TRIALS && !wrong; trial++) {
    int pid, reports, reported;
    long value = 1;
    if (rank == NEXT) {
      MPI_Recv(&pid, 1, MPI_INT, REPAIRER, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      reported = roll_back(trial), kill(pid, SIGCONT);
      MPI_Send(&reported, 1, MPI_INT, REPAIRER, 0, MPI_COMM_WORLD);
    } else if (rank == REPAIRER) {
      int error = add_and_pause(trial);
      MPI_Recv(&reported, 1, MPI_INT, NEXT, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      MPI_Win_lock(MPI_LOCK_EXCLUSIVE, TARGET, 0, win);
      MPIX_Win_reclaim_count(win, TARGET, &reports);
      if (error == MPIX_ERR_LOCK_LOST)
        refused++, MPI_Accumulate(&one, 1, MPI_LONG, TARGET, trial, 1, MPI_LONG, MPI_SUM, win);
      MPI_Fetch_and_op(NULL, &value, MPI_LONG, TARGET, trial, MPI_NO_OP, win);
      MPI_Win_unlock(TARGET, win);
      if (value != 1)
        printf("the call gave %d, the write was %sin the report, and the cell is %ld\n", error,
               reported ? "" : "not ", value);
    }
    wrong = value != 1;
    MPI_Bcast(&wrong, 1, MPI_INT, REPAIRER, MPI_COMM_WORLD);
  }
  if (rank == REPAIRER)
    printf("RESULT name=paused_repairer ok=%d pauses=%d refused=%d\n", !wrong, trial, refused);
  MPI_Win_free(&win);
  MPI_Finalize();
  return wrong;
}
