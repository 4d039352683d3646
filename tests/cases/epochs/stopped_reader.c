// mpiexec -n 3. A reader waits behind a stopped writer, and is stopped itself just before the
// reclaim. Rank 0 then takes a shared lock, which must not cost the reader its own.
// A sleep that lasts too long only makes the case easier.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

enum { kTarget, kWriter, kReader, kRanks };

static int take_shared_lock(MPI_Win win) {
  int reports;
  if (MPI_Win_lock(MPI_LOCK_SHARED, kTarget, 0, win) == MPIX_ERR_LOCK_RECLAIMED)
    MPI_Win_lock(MPI_LOCK_SHARED, kTarget, 0, win);
  const int error = MPIX_Win_reclaim_count(win, kTarget, &reports);
  const int ok = MPI_Win_unlock(kTarget, win) == MPI_SUCCESS && error == MPI_SUCCESS;
  printf("RESULT name=stopped_reader ok=%d error=%d\n", ok, error);
  return ok;
}

int main(int argc, char** argv) {
  int rank, pid = getpid(), pids[kRanks], ok = 1;
  long* base;
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(sizeof *base, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  if (rank == kWriter) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, kTarget, 0, win);
    MPI_Win_flush(kTarget, win);
  }
  MPI_Allgather(&pid, 1, MPI_INT, pids, 1, MPI_INT, MPI_COMM_WORLD);
  if (rank == kTarget) {
    for (int other = kWriter; other < kRanks; ++other)
      MPI_Recv(NULL, 0, MPI_INT, other, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    kill(pids[kWriter], SIGSTOP);
    usleep(2700000);
    kill(pids[kReader], SIGSTOP);
    sleep(1);
    ok = take_shared_lock(win);
    kill(pids[kReader], SIGCONT);
    kill(pids[kWriter], SIGCONT);
  } else {
    MPI_Send(NULL, 0, MPI_INT, kTarget, 0, MPI_COMM_WORLD);
    if (rank == kReader) ok = take_shared_lock(win);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == kWriter) MPI_Win_unlock(kTarget, win);
  MPI_Finalize();
  return !ok;
}
