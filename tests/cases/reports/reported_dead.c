// A rank learns from a report (cause MPIX_RECLAIM_FAILED) that rank 1 has died, and redoes its
// work on another target. The dead rank's put, delayed by a brief cut, must not land on top.
// Rank 0: results. Rank 1: the worker that dies. Rank 2: the task table. Rank 3: takes over.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static void await_file(const char* name) {
  while (access(name, F_OK) != 0) usleep(1000);
}
static void make_file(const char* name) { fclose(fopen(name, "w")); }
static MPI_Win win;
static int write_epoch(long value) {
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
  MPI_Put(&value, 1, MPI_LONG, 0, 0, 1, MPI_LONG, win);
  return MPI_Win_unlock(0, win);
}
static void die(int number) { raise(SIGKILL); }

int main(int argc, char** argv) {
  int rank, reports = -1, origin = -1, cause = -1;
  long *base, value = 1;
  MPI_Count ranges;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  write_epoch(0);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 2, 0, win);
    MPI_Put(&value, 1, MPI_LONG, 2, 0, 1, MPI_LONG, win);
    MPI_Win_flush(2, win);
    puts("ready"), fflush(stdout);
    await_file("go");
    signal(SIGALRM, die), ualarm(900000, 0);
    write_epoch(111);
    pause();
  } else if (rank == 3) {
    await_file("go");
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 2, 0, win);
    MPIX_Win_reclaim_count(win, 2, &reports);
    MPIX_Win_reclaim_info(win, 2, 0, &origin, &cause, &ranges);
    const int told = origin == 1 && cause == MPIX_RECLAIM_FAILED;
    MPI_Group failed;
    int listed = 0;
    // control: wait until the death is in the list of failed ranks too.
    do MPIX_Win_get_failed(win, &failed), MPI_Group_size(failed, &listed);
    while (!listed && argc > 1 && !strcmp(argv[1], "control"));
    const int saved = write_epoch(222) == MPI_SUCCESS;
    MPIX_Win_repaired(win, 2);
    MPI_Win_unlock(2, win);
    make_file("saved");
    sleep(4);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    MPIX_Win_reclaim_count(win, 0, &reports);
    MPI_Get(&value, 1, MPI_LONG, 0, 0, 1, MPI_LONG, win);
    const int read = MPI_Win_unlock(0, win) == MPI_SUCCESS;
    printf(
        "RESULT name=reported_dead ok=%d told_failed=%d listed=%d saved_222=%d finally=%ld "
        "reports=%d\n",
        told && listed && saved && read && value == 222, told, listed, saved, value, reports),
        fflush(stdout);
  }
  MPI_Win_free(&win);
  return MPI_Finalize();
}
