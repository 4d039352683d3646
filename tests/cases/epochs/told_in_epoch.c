// kOrigin and a holder share the lock on kTarget. A put of kOrigin's is delayed, and kOrigin dies.
// The holder learns that through a file, writes the same word, flushes, and keeps its lock. The old
// put must not land on top.
// The arguments are near|far, for the holder's place; shared|all|exclusive, for its lock; and
// put|add, for its write. With a further "overlap" it uses a second window over the same bytes.
// It takes an exclusive lock only after the news.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { kTarget, kNear, kOrigin, kWitness, kFar };
enum { kLongPut = 128 };  // words, so that the script knows its packet by the length

static MPI_Win win;

static void await_file(const char* name) {
  while (access(name, F_OK) != 0) usleep(1000);
}
static void make_file(const char* name) { fclose(fopen(name, "w")); }
static void die(int number) { raise(SIGKILL); }

static int put_and_flush(long value, int words) {
  const long values[kLongPut] = {value};
  MPI_Put(values, words, MPI_LONG, kTarget, 0, words, MPI_LONG, win);
  return MPI_Win_flush(kTarget, win);
}
static void share(int all) {
  all ? MPI_Win_lock_all(0, win) : MPI_Win_lock(MPI_LOCK_SHARED, kTarget, 0, win);
  put_and_flush(0, 1);
}
static int save(const char* how, long value) {
  if (!strcmp(how, "put")) return put_and_flush(value, 1);
  MPI_Accumulate(&value, 1, MPI_LONG, kTarget, 0, 1, MPI_LONG, MPI_SUM, win);
  return MPI_Win_flush(kTarget, win);
}

int main(int argc, char** argv) {
  const int holder = !strcmp(argv[1], "far") ? kFar : kNear;
  const int all = !strcmp(argv[2], "all");
  const int exclusive = !strcmp(argv[2], "exclusive");
  int rank;
  long *base, *unused;
  MPI_Win life;  // kOrigin holds its lock, whose reclaim tells kWitness within the put's lease
  MPI_Init(&argc, &argv);
  setlinebuf(stdout);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_allocate(kLongPut * 8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &unused, &life);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_Win_set_errhandler(life, MPI_ERRORS_RETURN);
  if (rank == kOrigin) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, kWitness, 0, life);
    MPI_Win_flush(kWitness, life);
  }
  MPI_Win first = win, second = MPI_WIN_NULL;
  if (argc > 4) {
    MPI_Win_create(base, kLongPut * 8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &second);
    MPI_Win_set_errhandler(second, MPI_ERRORS_RETURN);
    if (rank == holder) win = second;
  }
  if (rank == holder && !exclusive) share(all);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == kOrigin) {
    share(all);
    puts("ready");
    while (access("rest", F_OK) != 0) put_and_flush(0, 1), usleep(5000);
    usleep(60000);  // its last Confirm leaves
    make_file("resting");
    await_file("go");
    signal(SIGALRM, die), ualarm(50000, 0);
    put_and_flush(111, kLongPut);
    pause();
  } else if (rank == kWitness) {
    await_file("go");
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, kWitness, 0, life);
    MPI_Win_unlock(kWitness, life);
    make_file("told");
  } else if (rank == holder) {
    await_file("told");
    if (exclusive) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, kTarget, 0, win);
    const int saved = save(argv[3], 222) == MPI_SUCCESS;
    make_file("saved");
    await_file("healed");
    long value = -1;
    int reports = 0;
    MPIX_Win_reclaim_count(win, kTarget, &reports);
    MPI_Get(&value, 1, MPI_LONG, kTarget, 0, 1, MPI_LONG, win);
    all ? MPI_Win_unlock_all(win) : MPI_Win_unlock(kTarget, win);
    printf("RESULT name=told_in_epoch ok=%d saved_222=%d finally=%ld reports=%d\n",
           saved && value == 222, saved, value, reports);
    make_file("done");
  }
  await_file("done");
  if (second != MPI_WIN_NULL) MPI_Win_free(&second);
  MPI_Win_free(&first);
  MPI_Win_free(&life);
  return MPI_Finalize();
}
