// mpiexec -n 6. Ranks 1 to 5 each add 1 to their own column of rank 0's table, again and again
// under shared locks, so all write among one another's bytes. Timers kill ranks 1 and 2 at any
// instant. No report may be spoiled, each must have exactly the cells that are ahead of their
// column's last unlock, and a store by the owner must then spoil them.
//   mapped, dynamic  the kind of window; otherwise it is on the program's own memory
//   twice            writers choose between two windows over the table
#include <fcntl.h>
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { kRanks = 6, kVictims = 2, kRows = 3000, kCells = kRows * kRanks };

static MPI_Aint offsets[kRows], lengths[kRows];
static int flags[kRows];

static int has(char** words, const char* word) {
  while (*words && strcmp(*words, word)) words++;
  return *words != NULL;
}

static int count_spoiled(MPI_Win win) {
  int count, spoiled = 0;
  MPIX_Win_reclaim_count(win, 0, &count);
  for (int i = 0; i < count; i++)
    spoiled += MPIX_Win_reclaim_ranges(win, 0, i, kRows, offsets, lengths, flags) != MPI_SUCCESS;
  return spoiled;
}

// Adds 1 for each report to the cells that it calls safe to roll back.
static void mark_torn(MPI_Win win, MPI_Aint at, char* torn) {
  int count, origin, cause;
  MPI_Count ranges;
  MPIX_Win_reclaim_count(win, 0, &count);
  for (int i = 0; i < count; i++) {
    MPIX_Win_reclaim_info(win, 0, i, &origin, &cause, &ranges);
    if (MPIX_Win_reclaim_ranges(win, 0, i, kRows, offsets, lengths, flags)) continue;
    for (int j = 0; j < ranges; j++)
      torn[(offsets[j] - at) / 8] += flags[j] == 0 && lengths[j] == 8;
  }
}

static void die_soon(void) {
  timer_t timer;
  struct sigevent event = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGKILL};
  timer_create(CLOCK_MONOTONIC, &event, &timer);
  timer_settime(timer, 0, &(struct itimerspec){.it_value = {0, 1000000 + rand() % 50000000}}, 0);
}

int main(int c, char** v) {
  static long ones[kRows];
  static char torn[kCells];
  const int windows = 1 + has(v, "twice");
  long* table = calloc(kCells, 8);
  int rank, spoiled = 0, wrong = 0;
  MPI_Aint at[2] = {0};
  MPI_Win win[2];
  MPI_Datatype column;
  MPI_Init(&c, &v);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  // The count of each rank's unlocks, which outlives it.
  const int fd = open("unlocks", O_CREAT | O_RDWR, 0600);
  if (ftruncate(fd, 8 * kRanks)) return 2;
  volatile long* unlocks = mmap(0, 8 * kRanks, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  unlocks[rank] = 0;
  if (has(v, "mapped")) MPI_Alloc_mem(8 * kCells, MPI_INFO_NULL, &table);
  memset(table, 0, 8 * kCells);
  for (int w = 0; w < windows; w++) {
    if (w == 0 && has(v, "dynamic")) {
      MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_WORLD, win);
      MPI_Win_attach(*win, table, 8 * kCells), MPI_Get_address(table, at);
      MPI_Bcast(at, 1, MPI_AINT, 0, MPI_COMM_WORLD);
    } else {
      MPI_Win_create(table, 8 * kCells, 1, MPI_INFO_NULL, MPI_COMM_WORLD, win + w);
    }
    MPI_Win_set_errhandler(win[w], MPI_ERRORS_RETURN);
  }
  MPI_Type_vector(kRows, 1, kRanks, MPI_LONG, &column), MPI_Type_commit(&column);
  for (int i = 0; i < kRows; i++) ones[i] = 1;
  srand(getpid());
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank > 0) {
    if (rank <= kVictims) die_soon();
    for (int w = 0, after = 0, state; after < 50; w = rand() % 8 ? w : rand() % windows) {
      MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, win[w]);
      if (rand() % 16 == 0) spoiled += count_spoiled(win[w]);
      MPI_Accumulate(ones, kRows, MPI_LONG, 0, at[w] + 8 * rank, 1, column, MPI_SUM, win[w]);
      if (rank <= kVictims) MPI_Win_flush_local(0, win[w]), usleep(rand() % 2000);
      const int error = MPI_Win_unlock(0, win[w]);
      unlocks[rank] += error == MPI_SUCCESS;
      wrong += error != MPI_SUCCESS && error != MPIX_ERR_LOCK_RECLAIMED;
      int dead = 0;
      for (int victim = 1; victim <= kVictims; victim++)
        MPIX_Comm_rank_state(MPI_COMM_WORLD, victim, &state), dead += state == MPIX_RANK_FAILED;
      after += dead == kVictims;
    }
    MPI_Send(0, 0, MPI_BYTE, 0, 0, MPI_COMM_WORLD);
  } else {
    for (int from = 1; from < kRanks; from++)
      MPI_Recv(0, 0, MPI_BYTE, from, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    for (int w = 0; w < windows; w++)
      spoiled += count_spoiled(win[w]), mark_torn(win[w], at[w], torn);
    for (int i = 0; i < kCells; i++) {
      // A victim may have died between an unlock and its count of it.
      const int of = i % kRanks;
      const long saved = table[of] - torn[of], uncounted = saved - unlocks[of];
      wrong += table[i] - torn[i] != saved || uncounted < 0 || uncounted > (of && of <= kVictims);
    }
    const char* cell = memchr(torn, 1, kCells);
    if (cell) table[cell - torn] += 5;
    wrong += count_spoiled(win[0]) + (windows > 1 ? count_spoiled(win[1]) : 0) != (cell != NULL);
    printf("torn=%d\n", cell != NULL);
  }
  printf("RESULT name=busy_neighbours ok=%d spoiled=%d wrong=%d\n", !spoiled && !wrong, spoiled,
         wrong);
  for (int w = 0; w < windows; w++) MPI_Win_free(win + w);
  MPI_Finalize();
  return spoiled || wrong;
}
