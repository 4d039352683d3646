// A machine is paused together with its clock just after a request has reached it, and the origin
// gets MPIX_ERR_UNREACHABLE. On waking, the target saves a value in a post/start epoch (with the
// argument "lock": under a lock; with "store": by a plain store, in an epoch with no operation).
// The abandoned put must not land on top of it.
#ifdef CLOCK  // preloaded: the boot clock stands still while its process is stopped, as under a
              // hypervisor
#define _GNU_SOURCE
#include <pthread.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* time) {
  static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
  static long last, skipped;
  const long second = 1000000000;
  if (clock != CLOCK_BOOTTIME) return syscall(SYS_clock_gettime, clock, time);
  pthread_mutex_lock(&mutex);
  syscall(SYS_clock_gettime, clock, time);
  long now = time->tv_sec * second + time->tv_nsec;
  if (last != 0 && now - last > 3 * second) skipped += now - last;
  last = now, now -= skipped;
  pthread_mutex_unlock(&mutex);
  *time = (struct timespec){now / second, now % second};
  return 0;
}
#else
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static void await_file(const char* name) {
  while (access(name, F_OK) != 0) usleep(1000);
}
static void make_file(const char* name) { fclose(fopen(name, "w")); }
static int write_epoch(MPI_Win win, long value) {
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
  MPI_Put(&value, 1, MPI_LONG, 0, 0, 1, MPI_LONG, win);
  return MPI_Win_unlock(0, win);
}

static int posted_epoch(MPI_Win win, long value) {
  MPI_Group self;
  MPI_Comm_group(MPI_COMM_SELF, &self);
  return MPI_Win_post(self, 0, win) || MPI_Win_start(self, 0, win) ||
         MPI_Put(&value, 1, MPI_LONG, 0, 0, 1, MPI_LONG, win) || MPI_Win_complete(win) ||
         MPI_Win_wait(win);
}

static int stored_epoch(MPI_Win win, long* base, long value) {
  if (MPI_Win_post(MPI_GROUP_EMPTY, 0, win) != MPI_SUCCESS) return 1;
  *base = value;
  return MPI_Win_wait(win);
}

int main(int argc, char** argv) {
  int rank, reports = -1;
  long* base;
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  if (rank == 1) {
    while (access("rest", F_OK) != 0) write_epoch(win, 0), usleep(5000);
    await_file("go");
    printf("origin unreachable=%d\n", write_epoch(win, 111) == MPIX_ERR_UNREACHABLE),
        fflush(stdout);
    make_file("told");
    await_file("done");
  } else {
    usleep(300000);
    for (int i = 0; i < 3; i++) write_epoch(win, 0);
    printf("ready %d\n", getpid()), fflush(stdout);
    while (access("rest", F_OK) != 0) usleep(1000);
    usleep(20000);
    make_file("resting");
    await_file("told");
    int saved = !strcmp(argv[1], "lock")    ? write_epoch(win, 222)
                : !strcmp(argv[1], "store") ? stored_epoch(win, base, 222)
                                            : posted_epoch(win, 222);
    make_file("saved");
    await_file("healed");
    sleep(3);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    MPIX_Win_reclaim_count(win, 0, &reports);
    const long value = *base;
    MPI_Win_unlock(0, win);
    printf("RESULT name=still_clock_post ok=%d saved_222=%d finally=%ld reports=%d\n",
           saved != MPI_SUCCESS || value == 222, saved == MPI_SUCCESS, value, reports),
        fflush(stdout);
    make_file("done");
  }
  MPI_Win_free(&win);
  return MPI_Finalize();
}
#endif
