// A put of kOrigin's is delayed, and kOrigin dies. A rank learns that through a file, and writes
// the same word. The old put must not land on top. The arguments say how that rank writes: fence
// near|far: by a put in the same fence epoch, from the target's machine or from another.
// other_fence near|far: the same through a second window, while kOrigin's put is under a lock.
// store|detached: it is kTarget, and stores under the lock of a dynamic window over those bytes.
// With "detached" it then detaches them. freed: the same through a created window, which it then
// frees. neighbour: it is kNear, and puts through a window of its own over kTarget's shared
// segment, or stores as a second argument says. With "late" it makes that window after the news.
// With "unmapped" it maps, attaches, stores to, detaches and unmaps the word after the news.
// "unmapped_first" is the same, and the delayed put is the window's first write from afar.
// With "reattached" kTarget's window is dynamic. It detaches the word after the news, and attaches
// it again once kNear's window over it has come and gone.
#define _GNU_SOURCE
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { kTarget, kNear, kOrigin, kWitness, kFar };
enum { kLongPut = 128 };  // words, so that the script knows its packet by the length

static char** words;
static const long old[kLongPut] = {111}, fresh = 222, zero = 0;

static int has(const char* word) {
  for (char** each = words; *each != NULL; ++each) {
    if (!strcmp(*each, word)) return 1;
  }
  return 0;
}
static void await_file(const char* name) {
  while (access(name, F_OK) != 0) usleep(1000);
}
static void make_file(const char* name) { fclose(fopen(name, "w")); }
static void die(int number) { raise(SIGKILL); }

// Returns once the target has all that this rank has issued.
static void round_trip(MPI_Win win) {
  MPI_Win_lock(MPI_LOCK_SHARED, kTarget, 0, win);
  MPI_Put(&zero, 1, MPI_LONG, kTarget, 0, 1, MPI_LONG, win);
  MPI_Win_unlock(kTarget, win);
}

static void write_alone(long* word) {
  MPI_Win own;
  if (has("late")) await_file("told");
  if (has("reattached")) await_file("detached");
  if (has("store") || has("detached") || has("reattached")) {
    MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_SELF, &own);
    MPI_Win_attach(own, word, 8);
  } else {
    MPI_Win_create(word, 8, 8, MPI_INFO_NULL, MPI_COMM_SELF, &own);
  }
  await_file("told");
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, own);
  has("neighbour") && has("own") ? MPI_Put(&fresh, 1, MPI_LONG, 0, 0, 1, MPI_LONG, own)
                                 : (*word = fresh);
  MPI_Win_unlock(0, own);
  if (has("detached")) MPI_Win_detach(own, word);
  if (has("freed") || has("reattached")) MPI_Win_free(&own);
  make_file("written");
}

static void write_through_second_mapping(long* word) {
  MPI_Win own;
  const long page = sysconf(_SC_PAGESIZE), offset = (long)word % page;
  MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_SELF, &own);
  await_file("told");
  char* second = mremap((char*)word - offset, 0, page, MREMAP_MAYMOVE);
  MPI_Win_attach(own, second + offset, 8);
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, own);
  *(long*)(second + offset) = fresh;
  MPI_Win_unlock(0, own);
  MPI_Win_detach(own, second + offset);
  munmap(second, page);
}

int main(int argc, char** argv) {
  words = argv + 1;
  const int writer = has("far") ? kFar : has("near") || has("neighbour") ? kNear : kTarget;
  int rank;
  long *base, *unused;
  MPI_Aint place = 0;
  MPI_Win win, fenced = MPI_WIN_NULL;
  MPI_Win life;  // kOrigin holds its lock, whose reclaim tells kWitness within the put's lease
  MPI_Init(&argc, &argv);
  setlinebuf(stdout);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  if (has("neighbour")) {
    MPI_Comm machine;
    MPI_Win shared;
    MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &machine);
    MPI_Win_allocate_shared(sizeof old, 8, MPI_INFO_NULL, machine, &base, &shared);
    if (has("reattached")) {
      MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_WORLD, &win);
      if (rank == kTarget) MPI_Win_attach(win, base, sizeof old), MPI_Get_address(base, &place);
      MPI_Bcast(&place, 1, MPI_AINT, kTarget, MPI_COMM_WORLD);
    } else {
      MPI_Win_create(base, sizeof old, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &win);
    }
    MPI_Win_shared_query(shared, 0, &(MPI_Aint){0}, &(int){0}, &base);
  } else {
    MPI_Win_allocate(sizeof old, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  }
  MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &unused, &life);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_Win_set_errhandler(life, MPI_ERRORS_RETURN);
  if (has("fence")) fenced = win;
  if (has("other_fence")) MPI_Win_create(base, 8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &fenced);
  if (fenced != MPI_WIN_NULL) {
    MPI_Win_set_errhandler(fenced, MPI_ERRORS_RETURN);
    for (int i = 0; i < 3; ++i) {  // so that a near writer has found the gate
      MPI_Win_fence(0, fenced);
      if (rank == writer) MPI_Put(&zero, 1, MPI_LONG, kTarget, 0, 1, MPI_LONG, fenced);
    }
    MPI_Win_fence(0, fenced);
  }
  if (rank == kOrigin) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, kWitness, 0, life);
    MPI_Win_flush(kWitness, life);
    if (!has("fence")) MPI_Win_lock(MPI_LOCK_SHARED, kTarget, 0, win);
    has("unmapped_first") ? MPI_Win_flush(kTarget, win)
                          : MPI_Put(&zero, 1, MPI_LONG, kTarget, place + 1, 1, MPI_LONG, win);
    round_trip(life);
    puts("ready");
    while (access("rest", F_OK) != 0) round_trip(life), usleep(5000);
    round_trip(life), usleep(60000);
    make_file("resting");
    await_file("go");
    signal(SIGALRM, die), ualarm(50000, 0);
    MPI_Put(old, kLongPut, MPI_LONG, kTarget, place, kLongPut, MPI_LONG, win);
    has("fence") ? MPI_Win_fence(0, win) : MPI_Win_flush(kTarget, win);
    pause();
  } else if (rank == kWitness) {
    await_file("go");
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, kWitness, 0, life);
    MPI_Win_unlock(kWitness, life);
    make_file("told");
  } else if (rank == writer && fenced != MPI_WIN_NULL) {
    await_file("told");
    MPI_Put(&fresh, 1, MPI_LONG, kTarget, 0, 1, MPI_LONG, fenced);
    round_trip(life);
  } else if (rank == writer) {
    (has("unmapped") || has("unmapped_first") ? write_through_second_mapping : write_alone)(base);
  }
  if (rank == kTarget) {
    const volatile long* word = base;
    if (has("reattached")) {
      await_file("told");
      MPI_Win_detach(win, base);
      MPI_Win_attach(win, base + 1, 8), MPI_Win_detach(win, base + 1);  // so the engine knows
      make_file("detached"), await_file("written");
      MPI_Win_attach(win, base, sizeof old);
    }
    while (*word != fresh) usleep(100);
    make_file("saved");
    await_file("healed");
    printf("RESULT name=told_in_other_epoch ok=%d finally=%ld\n", *word == fresh, *word);
    make_file("done");
  }
  await_file("done");
  if (fenced != MPI_WIN_NULL) MPI_Win_fence(MPI_MODE_NOSUCCEED, fenced);
  MPI_Win_free(&life);
  return MPI_Finalize();
}
