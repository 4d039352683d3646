// A machine crashes with an epoch on its way, while the target is deaf for half a second. A
// survivor that has been told of the failure finds no report and saves a value; the crashed
// machine's put must not land on top of it afterwards.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

static void await_file(const char* name) {
  while (access(name, F_OK) != 0) usleep(1000);
}
static void make_file(const char* name) { fclose(fopen(name, "w")); }

// Rank 0 is the target, rank 1 is on the machine that crashes, and rank 2 survives.
int main(int argc, char** argv) {
  int rank;
  long *base, value = 0;
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  *base = 0;
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) usleep(300000), puts("ready"), fflush(stdout);
  while (rank != 0 &&
         access("rest", F_OK) != 0) {  // the links are in use until just before the fault
    MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, win);
    MPI_Get(&value, 1, MPI_LONG, 0, 0, 1, MPI_LONG, win);
    MPI_Win_unlock(0, win);
    usleep(5000);
  }
  if (rank == 1) {
    await_file("go");
    value = 111;
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    MPI_Put(&value, 1, MPI_LONG, 0, 0, 1, MPI_LONG, win);
    MPIX_Win_unlock_begin(0, win);
    usleep(10000);
    make_file("sent");
    for (;;) pause();
  }
  if (rank == 2) {
    int told = MPI_Recv(NULL, 0, MPI_BYTE, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE), before = -1,
        after = -1;
    long found = -1;
    value = 222;
    make_file("told");
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    MPI_Get(&found, 1, MPI_LONG, 0, 0, 1, MPI_LONG, win);
    MPI_Put(&value, 1, MPI_LONG, 0, 0, 1, MPI_LONG, win);
    int saved = MPI_Win_unlock(0, win);
    make_file("saved");
    await_file("healed");
    sleep(2);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    MPIX_Win_reclaim_count(win, 0, &after);
    MPI_Get(&value, 1, MPI_LONG, 0, 0, 1, MPI_LONG, win);
    int read = MPI_Win_unlock(0, win);
    printf(
        "RESULT name=crashed_frame ok=%d told_failed=%d then_found=%ld saved_222=%d finally=%ld "
        "reports=%d\n",
        read == MPI_SUCCESS && (saved != MPI_SUCCESS || value == 222), told == MPIX_ERR_PROC_FAILED,
        found, saved == MPI_SUCCESS, value, after);
  }
  MPI_Win_free(&win);
  return MPI_Finalize();
}
