// mpiexec -n 3 --machines 3. Ranks 0 and 1 make a nonblocking collective write. Rank 0 has a lock
// for it, and unlocks before rank 1 has made the call. What the next holder has written by then
// must stay.
//   own   rank 0 has the bytes, and its lock is a shared one on its own window
//   lost  rank 1 has the bytes. Rank 0 is paused, and loses its exclusive lock
// With "written" before that, rank 0 has already unlocked another lock since its call.
#include <mpi-ext.h>
#include <mpi.h>
#include <string.h>

#include "stop_in_write.h"

enum { kHolder, kMate, kNext };

static int is_written, loses, target, holder;
static MPI_Win mutex;

static void cue(int peer) { MPI_Send(0, 0, MPI_INT, peer, 0, MPI_COMM_WORLD); }
static void await(int peer) { MPI_Recv(0, 0, MPI_INT, peer, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE); }

static int write_part(MPI_File file, int rank) {
  MPI_Request request;
  if (rank == kMate) await(kHolder), await(kNext);
  if (rank == kHolder) MPI_Win_lock(loses ? MPI_LOCK_EXCLUSIVE : MPI_LOCK_SHARED, target, 0, mutex);
  if (rank == kHolder && is_written) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, kNext, 0, mutex);
  MPI_File_iwrite_at_all(file, 0, "o", rank == (loses ? kMate : kHolder), MPI_CHAR, &request);
  if (rank == kHolder) {
    if (is_written) MPI_Win_unlock(kNext, mutex);
    loses ? (void)raise(SIGSTOP) : cue(kNext);
    MPI_Win_unlock(target, mutex), cue(kMate);
  }
  return MPI_Wait(&request, MPI_STATUS_IGNORE);
}

static int take_over(MPI_File file) {
  int reports;
  if (!loses) await(kHolder);
  while (loses && !is_stopped(holder)) usleep(1000);
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, mutex);
  MPIX_Win_reclaim_count(mutex, target, &reports);
  const int error = MPI_File_write_at(file, 0, "n", 1, MPI_CHAR, MPI_STATUS_IGNORE);
  MPI_Win_unlock(target, mutex);
  kill(holder, SIGCONT), cue(kMate);
  return error;
}

int main(int argc, char** argv) {
  int rank, *base;
  char found = 0;
  MPI_Comm team;
  MPI_File file;
  loses = strcmp(argv[argc - 1], "lost") == 0, target = loses ? kMate : kHolder, holder = getpid();
  is_written = argc > 2;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Bcast(&holder, 1, MPI_INT, kHolder, MPI_COMM_WORLD);
  MPI_Comm_split(MPI_COMM_WORLD, rank == kNext, 0, &team);
  MPI_File_open(team, "record", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &mutex);
  MPI_Win_set_errhandler(mutex, MPI_ERRORS_RETURN);
  const int error = rank == kNext ? take_over(file) : write_part(file, rank);
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_File_read_at(file, 0, &found, 1, MPI_CHAR, MPI_STATUS_IGNORE);
  const int ok = found == 'n' && (error != MPI_SUCCESS) == (loses && rank != kNext);
  printf("RESULT name=late_part ok=%d found=%c error=%d\n", ok, found, error);
  MPI_File_close(&file);
  MPI_Win_free(&mutex);
  return MPI_Finalize();
}
