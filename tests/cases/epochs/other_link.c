// Two machines have three ranks each, and their last ranks keep a second link busy. A put from
// kOrigin is delayed, and kOrigin dies or gives up. kHolder learns that through a file, and saves a
// value under a lock in the target's gate. The old put must not land on top. With "held", kHolder
// took that lock before the put left. With "met", an epoch of kOrigin has also shared it since.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { kTarget, kHolder, kNearTalker, kOrigin, kWitness, kFarTalker };
enum { kLongPut = 128 };  // words, so that the script knows its packet by the length

static MPI_Win win;
static char bulk[200000];  // two of these draw an echo, and no record

static int exists(const char* name) { return access(name, F_OK) == 0; }
static void await_file(const char* name) {
  while (!exists(name)) usleep(1000);
}
static void make_file(const char* name) { fclose(fopen(name, "w")); }
static void die(int number) { raise(SIGKILL); }

static int put_and_unlock(int target, long value, int words) {
  const long values[kLongPut] = {value};
  MPI_Put(values, words, MPI_LONG, target, 0, words, MPI_LONG, win);
  return MPI_Win_unlock(target, win);
}
static int write_epoch(int mode, int target, long value, int words) {
  MPI_Win_lock(mode, target, 0, win);
  return put_and_unlock(target, value, words);
}
static void hold(int mode, int target) {
  MPI_Win_lock(mode, target, 0, win);
  MPI_Win_flush(target, win);
}

// With "messages" the far machine only acknowledges. Any record would carry the news of a death, so
// they are too far apart for early copies.
static void talk(int rank, const char* kind) {
  const int other = kNearTalker + kFarTalker - rank;
  for (int done = 0; !done; usleep(strcmp(kind, "epochs") ? 6000 : 300)) {
    done = exists("done");
    if (!strcmp(kind, "epochs")) {
      write_epoch(MPI_LOCK_EXCLUSIVE, other, 1, 1);
    } else if (rank == kNearTalker) {
      MPI_Send(&done, 1, MPI_INT, other, 0, MPI_COMM_WORLD);
    } else {
      MPI_Recv(&done, 1, MPI_INT, other, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
  }
}

int main(int argc, char** argv) {
  const int dies = !strcmp(argv[1], "death");
  const int mode = !strcmp(argv[3], "shared") ? MPI_LOCK_SHARED : MPI_LOCK_EXCLUSIVE;
  const int is_held = strcmp(argv[4], "later") != 0, is_met = !strcmp(argv[4], "met");
  int rank;
  long* base;
  MPI_Init(&argc, &argv);
  setlinebuf(stdout);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_allocate(kLongPut * 8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  for (int i = 0; rank == kHolder && i < 3; ++i) write_epoch(mode, kTarget, 0, 1);
  if (rank == kOrigin && dies) hold(MPI_LOCK_EXCLUSIVE, kWitness);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == kWitness) MPI_Recv(NULL, 0, MPI_INT, kHolder, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (rank == kOrigin) {
    puts("ready");
    do write_epoch(mode, kTarget, 0, 1), usleep(5000);
    while (!exists("rest"));
    make_file("quiet");
    if (is_met) await_file("holding"), write_epoch(mode, kTarget, 0, 1), make_file("met");
    await_file("go");
    if (dies) signal(SIGALRM, die), ualarm(50000, 0);
    if (write_epoch(mode, kTarget, 111, kLongPut) == MPIX_ERR_UNREACHABLE) make_file("abandoned");
    if (dies) pause();
    make_file("told");
  } else if (rank == kWitness && dies) {
    write_epoch(MPI_LOCK_EXCLUSIVE, kWitness, 0, 1);  // a reclaim tells it within the put's lease
    make_file("abandoned"), make_file("told");
    await_file("healed");
    for (int i = 0; i < 2; ++i)
      MPI_Recv(bulk, sizeof bulk, MPI_BYTE, kHolder, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  } else if (rank == kHolder) {
    printf("holder %d\n", getpid());
    await_file("quiet");
    if (is_held) hold(mode, kTarget);
    if (is_met) make_file("holding"), await_file("met");
    MPI_Ssend(NULL, 0, MPI_INT, kWitness, 0, MPI_COMM_WORLD);  // draws an echo on their link
    make_file("resting");
    await_file("told");
    if (!is_held) MPI_Win_lock(mode, kTarget, 0, win);
    const int saved = put_and_unlock(kTarget, 222, 1) == MPI_SUCCESS;
    for (int i = 0; dies && i < 2; ++i)
      MPI_Send(bulk, sizeof bulk, MPI_BYTE, kWitness, 0, MPI_COMM_WORLD);
    make_file("saved");
    await_file("healed");
    long value = -1;
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, kTarget, 0, win);
    MPIX_Win_reclaim_count(win, kTarget, &(int){0});
    MPI_Get(&value, 1, MPI_LONG, kTarget, 0, 1, MPI_LONG, win);
    MPI_Win_unlock(kTarget, win);
    printf("RESULT name=other_link ok=%d abandoned=%d saved_222=%d finally=%ld\n",
           saved && value == 222, exists("abandoned"), saved, value);
    make_file("done");
  } else if (rank == kNearTalker || rank == kFarTalker) {
    talk(rank, argv[2]);
  }
  await_file("done");
  MPI_Win_free(&win);
  return MPI_Finalize();
}
