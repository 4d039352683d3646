/* Ranks 1..N draw tickets under the exclusive lock of one target. After CALM seconds, DEATHS of
   them die in their next epoch, with the lock. usage: refused_queue ordinary|mirrored
   redo|always|outside REST_MS DEATHS CALM SECONDS redo     after MPIX_ERR_LOCK_RECLAIMED, repair in
   an epoch and draw again (docs/repairing.md) always   count the reports in every epoch
   (docs/mirrored-windows.md) outside  as redo, but count outside an epoch first, and lock only if
   there are reports Every outcome is a line of the file "log": KIND VALUE BEGAN TOOK, in seconds
   from the start. */
#include <fcntl.h>
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static double start;
static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec / 1e9 - start;
}

static MPI_Win win;
static void repair(void) {
  int reports = 0;
  if (!MPIX_Win_reclaim_count(win, 0, &reports) && reports) MPIX_Win_repaired(win, 0);
}

int main(int argc, char** argv) {
  const int mirrored = *argv[1] == 'm', loop = (unsigned char)*argv[2], deaths = atoi(argv[4]);
  const double rest = atof(argv[3]), calm = atof(argv[5]), end = calm + atof(argv[6]);
  int rank, size, reports, flag = 1;
  long *base, one = 1, ticket;
  MPI_Init(NULL, NULL), MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  if (mirrored)
    MPIX_Win_open("tickets", 8, 8, MPI_INFO_NULL, &win);
  else
    MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win), *base = 0;
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  const int log = open("log", O_WRONLY | O_APPEND | O_CREAT, 0666),
            apart = deaths ? (size - 1) / deaths : 1;
  const int is_doomed = rank % apart == 0 && rank / apart <= deaths;
  MPI_Barrier(MPI_COMM_WORLD);
  double zero = now() + 1;
  MPI_Bcast(&zero, 1, MPI_DOUBLE, 0, MPI_COMM_WORLD), start = zero, srand48(rank * 4099L);
  while (now() < (rank ? 0 : end)) usleep(10000);
  for (double began, wanted = -1;
       rank && (wanted >= 0 || !usleep(2000 * rest * drand48())) && (began = now()) < end;) {
    if (wanted < 0) wanted = began;
    int error = MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    if (!error) {
      if (loop == 'a') repair();
      error = MPI_Fetch_and_op(&one, &ticket, MPI_LONG, 0, 0, MPI_SUM, win);
      if (!error && is_doomed && began > calm && !(error = MPI_Win_flush(0, win)))
        dprintf(log, "death %ld %.3f 0\n", ticket, now()), raise(SIGKILL);
      const int closing = MPI_Win_unlock(0, win);
      error = error ? error : closing;
    }
    if (!error)
      dprintf(log, "ticket %ld %.3f %.3f\n", ticket, wanted, now() - wanted), wanted = -1;
    else
      dprintf(log, "%s %d %.3f %.3f\n", error == MPIX_ERR_LOCK_RECLAIMED ? "refused" : "error",
              error, began, now() - began);
    if (error != MPIX_ERR_LOCK_RECLAIMED) continue;
    if (loop == 'o' && !MPIX_Win_reclaim_count(win, 0, &reports) && !reports) continue;
    if (!MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win)) repair(), MPI_Win_unlock(0, win);
    if (now() >= end) dprintf(log, "unserved 0 %.3f %.3f\n", wanted, now() - wanted);
  }
  MPIX_Comm_agree(MPI_COMM_WORLD, &flag);
  MPI_Win_free(&win);
  return MPI_Finalize();
}
