// mpiexec -n 4 --machines 4 --hold-limit 1. kWriter has all the bytes of a nonblocking collective
// write with kMate, and unlocks a lock of its own before kMate has made the call. kMate has taken
// another lock, by MPI_Win_lock_all if the last argument is "all", and is never paused.
//   away       kMate keeps it, and makes no MPI call. The bytes must land without one
//   lost       it has passed to kNext, whose write must stay. kWriter relies on it, and takes none
//              unless "unrelated" follows. With "mirrored" after that, the lock is a mirrored
//              window's
//   orphan     the same, and its target's machine has crashed since
//   recovered  it has passed on, but kMate has unlocked since. The bytes must land
//   resting    the same, and kMate makes no MPI call for up to 5 s. The unlock must not wait
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { kWriter, kMate, kNext, kTarget };

static const char* scene;
static int locks_all, takes_unrelated, target = kTarget;
static MPI_Win guarding, unrelated;

static int is(const char* name) { return strcmp(scene, name) == 0; }
static int recovers(void) { return is("recovered") || is("resting"); }
static void mark(const char* name) { fclose(fopen(name, "w")); }
static int is_marked(const char* name) { return access(name, F_OK) == 0; }
static void cue(int peer) { MPI_Send(0, 0, MPI_INT, peer, 0, MPI_COMM_WORLD); }
static void await(int peer) { MPI_Recv(0, 0, MPI_INT, peer, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE); }
static void let_go(void) {
  locks_all ? MPI_Win_unlock_all(guarding) : MPI_Win_unlock(target, guarding);
}

static int write_and_unlock(MPI_File file) {
  char found = 0;
  MPI_Request request;
  await(is("away") ? kMate : kNext);
  if (is("orphan")) cue(kTarget), await(kTarget);
  while (is("resting") && !is_marked("resting")) usleep(1000);
  const int must_land = is("away") || recovers(), has_own_lock = must_land || takes_unrelated;
  if (has_own_lock) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, kNext, 0, unrelated);
  MPI_File_iwrite_at_all(file, 0, "w", 1, MPI_CHAR, &request);
  if (has_own_lock) MPI_Win_unlock(kNext, unrelated);
  MPI_File_read_at(file, 0, &found, 1, MPI_CHAR, MPI_STATUS_IGNORE);
  mark("unlocked");
  if (!is("away")) cue(kMate);
  const int error = MPI_Wait(&request, MPI_STATUS_IGNORE);
  const int ok = must_land ? !error && found == 'w' && !is_marked("rested") : error && found == 'n';
  printf("RESULT name=unlock_part ok=%d found=%d error=%d\n", ok, found, error);
  return ok;
}

static void hold(MPI_File file) {
  MPI_Request request;
  if (locks_all) {
    MPI_Win_lock_all(0, guarding);
  } else {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, guarding), MPI_Win_flush(target, guarding);
  }
  cue(is("away") ? kWriter : kNext);
  while (is("away") && !is_marked("unlocked")) usleep(1000);
  if (recovers()) await(kNext), let_go(), cue(kNext);
  if (is("resting")) {
    mark("resting");
    for (int naps = 0; naps < 500 && !is_marked("unlocked"); ++naps) usleep(10000);
    if (!is_marked("unlocked")) mark("rested");
  }
  if (!is("away")) await(kWriter);
  MPI_File_iwrite_at_all(file, 0, "", 0, MPI_CHAR, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  if (!recovers()) let_go();
}

static void take_over(MPI_File file) {
  int reports;
  await(kMate);
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, guarding);
  MPIX_Win_reclaim_count(guarding, target, &reports);
  MPI_File_write_at(file, 0, "n", 1, MPI_CHAR, MPI_STATUS_IGNORE);
  MPI_Win_unlock(target, guarding);
  if (recovers()) cue(kMate), await(kMate);
  cue(kWriter);
}

int main(int argc, char** argv) {
  int rank, ok = 1, *base;
  MPI_Comm pair;
  MPI_File file;
  scene = argv[1], locks_all = strcmp(argv[argc - 1], "all") == 0;
  takes_unrelated = argc > 2 && strcmp(argv[2], "unrelated") == 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_split(MPI_COMM_WORLD, rank == kMate ? kWriter : rank, rank, &pair);
  MPI_File_open(pair, "record", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  if (strcmp(argv[argc - 1], "mirrored") == 0) {
    MPIX_Win_open("mutex", 4, 4, MPI_INFO_NULL, &guarding), target = 0;
  } else {
    MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &guarding);
  }
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &unrelated);
  MPI_Win_set_errhandler(guarding, MPI_ERRORS_RETURN);
  MPI_Win_set_errhandler(unrelated, MPI_ERRORS_RETURN);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == kWriter) ok = write_and_unlock(file);
  if (rank == kMate) hold(file);
  if (rank == kNext && !is("away")) take_over(file);
  if (rank == kTarget && is("orphan")) await(kWriter), kill(getppid(), SIGKILL), raise(SIGKILL);
  MPI_File_close(&file);
  MPI_Win_free(&guarding), MPI_Win_free(&unrelated);
  MPI_Finalize();
  return !ok;
}
