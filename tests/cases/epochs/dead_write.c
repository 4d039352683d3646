// A rank dies in an epoch while its path to the target is out for under 2 s. A survivor that has
// been told of the death finds no report and saves a value; the dead rank's put must not land on
// top of it afterwards.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/time.h>
#include <unistd.h>

static void await_file(const char* name) {
  while (access(name, F_OK) != 0) usleep(2000);
}
static void die(int signal) { raise(SIGKILL); }

int main(int argc, char** argv) {
  int rank, whole = argc < 2 || strcmp(argv[1], "open") != 0;
  long *base, value;
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  value = 0;
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
  MPI_Put(&value, 1, MPI_LONG, 0, 0, 1, MPI_LONG, win);
  MPI_Win_unlock(0, win);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) puts("ready"), fflush(stdout);

  if (rank == 1) {
    await_file("go");
    signal(SIGALRM, die);
    setitimer(ITIMER_REAL, &(struct itimerval){.it_value = {0, 100000}}, NULL);
    value = 111;
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    MPI_Put(&value, 1, MPI_LONG, 0, 0, 1, MPI_LONG, win);
    if (whole) MPI_Win_unlock(0, win);
    for (;;) pause();
  }
  if (rank == 2) {
    int told = MPI_Recv(NULL, 0, MPI_BYTE, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE), before = -1,
        after = -1, flags = -1;
    long found = -1;
    value = 222;
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    MPIX_Win_reclaim_count(win, 0, &before);
    MPI_Get(&found, 1, MPI_LONG, 0, 0, 1, MPI_LONG, win);
    MPI_Win_flush(0, win);
    MPI_Put(&value, 1, MPI_LONG, 0, 0, 1, MPI_LONG, win);
    MPIX_Win_repaired(win, 0);
    int saved = MPI_Win_unlock(0, win);
    await_file("healed");
    sleep(3);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    MPIX_Win_reclaim_count(win, 0, &after);
    MPI_Aint offset, length;
    if (after > 0) MPIX_Win_reclaim_ranges(win, 0, 0, 1, &offset, &length, &flags);
    MPI_Get(&value, 1, MPI_LONG, 0, 0, 1, MPI_LONG, win);
    int read = MPI_Win_unlock(0, win);
    printf(
        "RESULT name=dead_write ok=%d told_failed=%d then_found=%ld reports=%d saved_222=%d "
        "finally=%ld reports=%d flags=%d\n",
        read == MPI_SUCCESS && (saved != MPI_SUCCESS || value == 222), told == MPIX_ERR_PROC_FAILED,
        found, before, saved == MPI_SUCCESS, value, after, flags);
  }
  MPI_Win_free(&win);
  return MPI_Finalize();
}
