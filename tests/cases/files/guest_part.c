// mpiexec -n 3 --machines 3. Rank 1 is paused and loses the lock to rank 2. Rank 0 has all the
// bytes of a nonblocking collective call, for which another rank holds the lock.
// "read": that is rank 2, and the read must not be followed by rank 1's late write.
// "patient": the same, but rank 1 wakes soon, so the read must succeed.
// "early": in atomic mode, rank 0 calls before rank 1 writes and unlocks. It must read that write.
// "write": that is rank 1, and rank 0's part must not undo rank 2's write.
// "write unrelated": the same, and rank 0 makes its call under another lock, which it then unlocks.
// "control" makes the read a blocking one.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>

#include "stop_in_write.h"

static int rank, sleeper, control;
static MPI_Win win;
static MPI_File own, joint;

static void take_lock(int target) {
  int reports;
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, win);
  MPIX_Win_reclaim_count(win, target, &reports);
  MPI_Win_flush(target, win);
}

static void tell(int peer) { MPI_Send(0, 0, MPI_INT, peer, 0, MPI_COMM_WORLD); }
static void hear(int peer) { MPI_Recv(0, 0, MPI_INT, peer, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE); }

static int record_at_end(void) {
  int record = -1;
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_File_read_at(own, 0, &record, 1, MPI_INT, MPI_STATUS_IGNORE);
  return record;
}

static int read_holds(int patient) {
  int seen = -1, error = MPI_SUCCESS, done = 0;
  if (rank == 1) {
    stop_in_next_write = 1;
    MPI_File_write_at(own, 0, &rank, 1, MPI_INT, MPI_STATUS_IGNORE);
  } else {
    MPI_Request request = MPI_REQUEST_NULL;
    if (rank == 2) take_lock(0);
    error = control ? MPI_File_read_at_all(joint, 0, &seen, rank == 0, MPI_INT, MPI_STATUS_IGNORE)
                    : MPI_File_iread_at_all(joint, 0, &seen, rank == 0, MPI_INT, &request);
    for (const double began = MPI_Wtime(); !error && !done; usleep(1000)) {
      if (patient && rank == 2 && MPI_Wtime() - began > 0.3) kill(sleeper, SIGCONT);
      error = MPI_Test(&request, &done, MPI_STATUS_IGNORE);
    }
    if (rank == 2) kill(sleeper, SIGCONT);
  }
  if (rank > 0) MPI_Win_unlock(0, win);
  const int record = record_at_end();
  return error ? !patient : seen == record;
}

static int early_read_holds(void) {
  int seen = -1;
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_File_set_atomicity(joint, !control);
  if (rank == 1) {
    hear(0);
    MPI_File_write_at(own, 0, &rank, 1, MPI_INT, MPI_STATUS_IGNORE);
  } else {
    if (rank == 2) take_lock(0);
    MPI_File_iread_at_all(joint, 0, &seen, rank == 0, MPI_INT, &request);
    if (rank == 0) tell(1);
  }
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  if (rank > 0) MPI_Win_unlock(0, win);
  return seen == 1;
}

static int write_holds(int locks) {
  MPI_Request request = MPI_REQUEST_NULL;
  if (rank == 2) {
    take_lock(0);
    MPI_File_write_at(own, 0, &rank, 1, MPI_INT, MPI_STATUS_IGNORE);
    tell(0);
  } else {
    rank == 1 ? (void)raise(SIGSTOP) : hear(2);
    if (rank == 0 && locks) take_lock(2);
    MPI_File_iwrite_at_all(joint, 0, &rank, rank == 0, MPI_INT, &request);
    if (rank == 0 && locks) MPI_Win_unlock(2, win);
    if (rank == 0) kill(sleeper, SIGCONT);
  }
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  if (rank > 0) MPI_Win_unlock(0, win);
  return record_at_end() == 2;
}

int main(int argc, char** argv) {
  const int writes = strcmp(argv[1], "write") == 0;
  MPI_Comm pair;
  control = strcmp(argv[argc - 1], "control") == 0;
  sleeper = getpid();
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_split(MPI_COMM_WORLD, rank == 1 + writes, rank, &pair);
  MPI_Bcast(&sleeper, 1, MPI_INT, 1, MPI_COMM_WORLD);
  int* base;
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_File_open(MPI_COMM_SELF, "record", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &own);
  MPI_File_open(pair, "record", MPI_MODE_RDWR, MPI_INFO_NULL, &joint);
  if (rank == 1) take_lock(0);
  MPI_Barrier(MPI_COMM_WORLD);
  const int ok = writes ? write_holds(strcmp(argv[argc - 1], "unrelated") == 0)
                 : strcmp(argv[1], "early") == 0
                     ? early_read_holds()
                     : read_holds(strcmp(argv[1], "patient") == 0 && !control);
  if (rank == 0) printf("RESULT name=guest_part ok=%d\n", ok);
  MPI_File_close(&joint);
  MPI_File_close(&own);
  MPI_Win_free(&win);
  MPI_Finalize();
  return rank == 0 && !ok;
}
