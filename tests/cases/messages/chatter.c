// Ranks exchange numbered short messages until the file "stop" appears, and respawn those that
// fail. None may be lost, repeated or out of order, come after its sender's failure is known, or
// pass a write that it follows. chatter.sh brings the faults.
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi-ext.h>
#include <mpi.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { kMostRanks = 8, kGenerations = 256, kShortWords = 140, kLongWords = 50000 };

#define TRY(call) \
  if ((call) != MPI_SUCCESS) return 0
#define CHECK(claim) \
  if (!(claim)) fail(#claim, __LINE__)

static int me, ranks, generation;
static long round_number;
static MPI_Comm paced;     // revoked after an error
static MPI_Comm numbered;  // never revoked
static MPI_Win win = MPI_WIN_NULL;
static volatile long* cells;
static long received[kMostRanks];
static atomic_long (*sent)[kMostRanks][kMostRanks];  // in a file, by generation
static atomic_long copies;

static void fail(const char* claim, int line) {
  printf("RESULT name=chatter ok=0 rank=%d generation=%d round=%ld line=%d %s\n", me, generation,
         round_number, line, claim);
  MPI_Abort(MPI_COMM_WORLD, 1);
}

// The library sends each early copy by this call. Some are lost, late or repeated.
long sendto(int fd, const void* data, size_t size, int flags, const void* to, unsigned to_size) {
  static char held[2048], held_for[128];
  static size_t held_size;
  const long number = ++copies;
  if (number % 1499 != 0 && number % 701 != 0)
    syscall(SYS_sendto, fd, data, size, flags, to, to_size);
  if (held_size != 0 && number % 3 == 0)
    syscall(SYS_sendto, fd, held, held_size, flags, held_for, to_size);
  if (number % 701 == 0 || number % 50 == 0) {
    memcpy(held, data, held_size = size), memcpy(held_for, to, to_size);
  }
  return (long)size;
}

static int words_of(long number) {
  return number % 1999 == 1998 ? kLongWords : 1 + number * 37 % kShortWords;
}

// Returns whether a message of that rank was there.
static int take_numbered(int from) {
  int is_there = 0;
  TRY(MPI_Iprobe(from, MPI_ANY_TAG, numbered, &is_there, MPI_STATUS_IGNORE));
  if (!is_there) return 0;
  long number = -1;
  CHECK(MPI_Recv(&number, 1, MPI_LONG, from, 0, numbered, MPI_STATUS_IGNORE) == MPI_SUCCESS);
  CHECK(number == received[from]++);
  return 1;
}

static int trade(int to, int from, int tag, long number) {
  static _Thread_local long out[kLongWords], in[kLongWords];
  const int words = words_of(number);
  for (int i = 0; i < words; ++i) out[i] = number * kMostRanks + me + i;
  TRY(MPI_Sendrecv(out, words, MPI_LONG, to, tag, in, kLongWords, MPI_LONG, from, tag, paced,
                   MPI_STATUS_IGNORE));
  for (int i = 0; i < words; ++i) CHECK(in[i] == number * kMostRanks + from + i);
  return 1;
}

static int trade_with_all(void) {
  for (int step = 1; step < ranks; ++step) {
    const int to = (me + step) % ranks, from = (me + ranks - step) % ranks;
    TRY(MPI_Send(&round_number, 1, MPI_LONG, to, 0, numbered));
    ++sent[generation][me][to];
    if (!trade(to, from, 0, round_number)) return 0;
    if (take_numbered(from)) continue;
    int ignored;
    CHECK(MPI_Iprobe(from, 0, numbered, &ignored, MPI_STATUS_IGNORE) == MPIX_ERR_UNREACHABLE);
    return 0;
  }
  return 1;
}

static int write_to_next(int by_fence) {
  const int to = (me + 1) % ranks, from = (me + ranks - 1) % ranks;
  TRY(by_fence ? MPI_Win_fence(0, win) : MPI_Win_lock(MPI_LOCK_EXCLUSIVE, to, 0, win));
  const int error = MPI_Put(&round_number, 1, MPI_LONG, to, 0, 1, MPI_LONG, win);
  TRY(by_fence ? MPI_Win_fence(MPI_MODE_NOSUCCEED, win) : MPI_Win_unlock(to, win));
  TRY(error);
  if (!by_fence && !trade(to, from, 0, 0)) return 0;
  CHECK(cells[0] == round_number);
  return 1;
}

static void* trade_until_revoked(void* unused) {
  for (long number = 0; trade((me + 1) % ranks, (me + ranks - 1) % ranks, 1, number);) ++number;
  return unused;
}

// Returns whether it is time to stop.
static int talk(void) {
  for (round_number = 0;; ++round_number) {
    if (!trade_with_all()) return 0;
    if (round_number % 307 == 306 && !write_to_next(round_number % 2)) return 0;
    long sums[] = {round_number + me, round_number % 64 == 0 && access("stop", F_OK) == 0};
    TRY(MPI_Allreduce(MPI_IN_PLACE, sums, 2, MPI_LONG, MPI_SUM, paced));
    CHECK(sums[0] == round_number * ranks + ranks * (ranks - 1) / 2);
    if (sums[1] != 0) return 1;
    const int is_warm = generation > 0 || copies > 1000;
    if (me == 0 && is_warm && round_number % 256 == 255) close(creat("running", 0600));
  }
}

// A rank whose machine lives leaves the file "spared.GENERATION.RANK" when it is killed.
static int was_killed_alone(int rank) {
  char name[64];
  snprintf(name, sizeof name, "spared.%d.%d", generation, rank);
  return access(name, F_OK) == 0;
}

static int has_failed(int rank) {
  MPI_Group all, failed;
  MPI_Comm_group(numbered, &all);
  MPIX_Comm_get_failed(numbered, &failed);
  int place;
  MPI_Group_translate_ranks(all, 1, &rank, failed, &place);
  MPI_Group_free(&all), MPI_Group_free(&failed);
  return place != MPI_UNDEFINED;
}

static void leave_if_expelled(int error) {
  if (error == MPIX_ERR_UNREACHABLE) _exit(1);
}

// Returns whether any rank wants to stop.
static int settle(int stops) {
  int was_failed[kMostRanks];
  for (int from = 0; from < ranks; ++from) {
    was_failed[from] = has_failed(from);
    while (take_numbered(from)) continue;
  }
  int goes_on = !stops;
  leave_if_expelled(MPIX_Comm_agree(paced, &goes_on));
  for (int from = 0; from < ranks; ++from) {
    if (was_failed[from]) CHECK(!take_numbered(from));
    while (received[from] < sent[generation][from][me]) {
      const int error = MPI_Probe(from, 0, numbered, MPI_STATUS_IGNORE);
      leave_if_expelled(error);
      if (error == MPIX_ERR_PROC_FAILED && !was_killed_alone(from)) break;
      CHECK(take_numbered(from));
    }
    received[from] = 0;
  }
  return !goes_on;
}

static void announce(void) {
  char name[32];
  snprintf(name, sizeof name, "rank.%d", me);
  FILE* file = fopen(name, "w");
  fprintf(file, "%d %d %d\n", getpid(), getppid(), generation);
  fclose(file);
}

// No fault comes until a generation is running.
static int run_generation(int has_thread) {
  MPI_Comm_set_errhandler(paced, MPI_ERRORS_RETURN);
  MPI_Comm_rank(paced, &me), MPI_Comm_size(paced, &ranks);
  CHECK(MPI_Allreduce(MPI_IN_PLACE, &generation, 1, MPI_INT, MPI_MAX, paced) == MPI_SUCCESS);
  CHECK(generation < kGenerations && MPI_Comm_dup(paced, &numbered) == MPI_SUCCESS);
  CHECK(MPI_Win_allocate(sizeof(long), 1, MPI_INFO_NULL, paced, &cells, &win) == MPI_SUCCESS);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  announce();
  pthread_t thread;
  if (has_thread) pthread_create(&thread, NULL, trade_until_revoked, NULL);
  const int stops = talk();
  MPIX_Comm_revoke(paced), MPIX_Win_revoke(win);
  if (has_thread) pthread_join(thread, NULL);
  const int all_stop = settle(stops);
  printf("generation %d rank %d rounds %ld copies %ld\n", generation, me, round_number,
         atomic_exchange(&copies, 0));
  MPI_Win_free(&win), MPI_Comm_free(&numbered);
  return all_stop;
}

int main(int argc, char** argv) {
  const int has_thread = argc > 1;
  int provided;
  MPI_Init_thread(&argc, &argv, has_thread ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE, &provided);
  setlinebuf(stdout);
  const int file = open("sent", O_RDWR | O_CREAT, 0600);
  CHECK(ftruncate(file, kGenerations * sizeof *sent) == 0);
  sent = mmap(NULL, kGenerations * sizeof *sent, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPIX_Comm_get_respawned(&paced);
  if (paced == MPI_COMM_NULL) MPI_Comm_dup(MPI_COMM_WORLD, &paced);
  for (; !run_generation(has_thread); ++generation) {
    MPI_Comm old = paced;
    const int error = MPIX_Comm_respawn(old, &paced);
    leave_if_expelled(error);
    CHECK(error == MPI_SUCCESS);
    MPI_Comm_free(&old);
  }
  if (me == 0) puts("finished");
  MPI_Finalize();
}
