// One thread's long put waits for credit while another's MPI_Win_flush_all succeeds, and the rank
// is then paused until it has lost the lock (revoke: the window is revoked instead). The put fails
// half done, so MPI_Win_unlock_all must fail too.
#define _GNU_SOURCE
#include <mpi-ext.h>
#include <mpi.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { kBytes = 4 << 20 };
static MPI_Win win;
static char data[kBytes];
static int put_error, background;

static void* put(void* unused) {
  if (background) sched_setscheduler(0, SCHED_IDLE, &(struct sched_param){0});
  put_error = MPI_Put(data, kBytes, MPI_BYTE, 0, 0, kBytes, MPI_BYTE, win);
  return NULL;
}

// Rank 0 is the target and rank 1 has the threads. With `control`, the second thread does not
// flush.
int main(int argc, char** argv) {
  const int revokes = argc > 1 && !strcmp(argv[1], "revoke"),
            control = !strcmp(argv[argc - 1], "control");
  int rank, provided, pid = getpid(), failed = 0, passed = 0, rounds = 0;
  long written = 0;
  char* base;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &provided);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Bcast(&pid, 1, MPI_INT, 1, MPI_COMM_WORLD);
  memset(data, 1, kBytes);
  if ((background = !revokes) && rank == 1) {  // the threads share a core, and the put's gives way
    cpu_set_t one;
    CPU_ZERO(&one);
    CPU_SET(sched_getcpu(), &one);
    sched_setaffinity(0, sizeof one, &one);
  }
  for (; rounds < (revokes ? 200 : 6) && passed == 0; rounds++) {
    int errors[2];
    MPI_Win_allocate(kBytes, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
    MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
    if (rank == 0) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win), memset(base, 0, kBytes);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) {
      usleep(40000);
      if (control && !revokes) kill(pid, SIGSTOP);
      MPI_Win_unlock(0, win);
      if (!revokes) {
        usleep(200000);
        if (MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win) == MPI_SUCCESS) MPI_Win_unlock(0, win);
        usleep(100000);
        kill(pid, SIGCONT);
      }
    } else {
      pthread_t thread;
      MPI_Win_lock_all(MPI_MODE_NOCHECK, win);  // so the put waits, and not this
      pthread_create(&thread, NULL, put, NULL);
      usleep(20000);
      if (!control) MPI_Win_flush_all(win);
      if (revokes)
        MPIX_Win_revoke(win);
      else if (!control)
        raise(SIGSTOP);
      pthread_join(thread, NULL);
      errors[0] = put_error, errors[1] = MPI_Win_unlock_all(win);
    }
    MPI_Bcast(errors, 2, MPI_INT, 1, MPI_COMM_WORLD);
    failed += errors[0] != MPI_SUCCESS;
    passed += errors[0] != MPI_SUCCESS && errors[1] == MPI_SUCCESS;
    written = 0;
    for (int i = 0; rank == 0 && i < kBytes; i++) written += base[i];
    MPI_Win_free(&win);
    if (control && rounds == 1) break;
  }
  if (rank == 0) {
    printf(
        "RESULT name=refused_unlock_all ok=%d rounds=%d puts_failed=%d yet_unlock_all_succeeded=%d "
        "last_wrote=%ld_of_%d\n",
        passed == 0, rounds, failed, passed, written, kBytes);
  }
  MPI_Finalize();
  return passed != 0;
}
