// mpiexec -n 4. kOrigin asks for the holder's lock, puts a word and dies. The holder waits for its
// flock, and so learns of the death from the kernel before mpiexec does. It then saves a value and
// unlocks. The old put must not land on top. The holder is rank 1.
// sent: kOrigin dies in its unlock, so its whole epoch waits at the target.
// last: the holder is the last rank, which shares the target's machine.
// thread: the thread that initialized kOrigin has long ended, which is no death.
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi-ext.h>
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <unistd.h>

enum { kOrigin, kTarget = 2 };

static MPI_Win win;
static char** words;

static int has(const char* word) {
  for (char** each = words; *each != NULL; ++each) {
    if (!strcmp(*each, word)) return 1;
  }
  return 0;
}
static void die(int number) { raise(SIGKILL); }
static void* initialize(void* unused) {
  MPI_Init(NULL, NULL);
  return NULL;
}
// Freeing this takes some milliseconds of the rank's exit.
static void open_large_file(void) { posix_fallocate(memfd_create("large", 0), 0, 64 << 20); }
static void put(const long* value) { MPI_Put(value, 1, MPI_LONG, kTarget, 0, 1, MPI_LONG, win); }
static void lock(void) { MPI_Win_lock(MPI_LOCK_EXCLUSIVE, kTarget, 0, win); }

int main(int argc, char** argv) {
  words = argv + 1;
  const int holder = has("last") ? 3 : 1;
  int rank;
  long *base, value = 0;
  if (has("thread") && atoi(getenv("TIDELOCK_RANK")) == kOrigin) {
    pthread_t thread;
    pthread_create(&thread, NULL, initialize, NULL), pthread_join(thread, NULL);
  } else {
    initialize(NULL);
  }
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  if (rank == kOrigin) open_large_file();
  const int life = open("life", O_CREAT | O_RDWR, 0600);
  if (rank == kOrigin) flock(life, LOCK_EX), open_large_file();
  int errors = 0;
  for (int i = 0; i < 3; ++i) lock(), put(&value), errors |= MPI_Win_unlock(kTarget, win);
  MPI_Allreduce(MPI_IN_PLACE, &errors, 1, MPI_INT, MPI_BOR, MPI_COMM_WORLD);
  if (rank == holder) lock(), MPI_Win_flush(kTarget, win);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == kOrigin) {
    usleep(50000);
    value = 111;
    lock(), put(&value);
    if (has("sent")) signal(SIGALRM, die), ualarm(50000, 0), MPI_Win_unlock(kTarget, win);
    die(0);
  } else if (rank == holder) {
    flock(life, LOCK_EX);
    value = 222;
    put(&value), errors |= MPI_Win_unlock(kTarget, win);
    MPI_Recv(NULL, 0, MPI_INT, kOrigin, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    lock(), MPIX_Win_reclaim_count(win, kTarget, &(int){0});
    MPI_Get(&value, 1, MPI_LONG, kTarget, 0, 1, MPI_LONG, win);
    errors |= MPI_Win_unlock(kTarget, win);
    printf("RESULT name=told_by_kernel ok=%d errors=%d finally=%ld\n", !errors && value == 222,
           errors, value);
  }
  MPI_Win_free(&win);
  return MPI_Finalize();
}
