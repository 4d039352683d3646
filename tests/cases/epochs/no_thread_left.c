// The user is at `ulimit -u`, and a lock holder is stopped in the middle of a put to its own
// machine. A waiter on another machine must get the lock within 5 s, and the machine must stay
// reachable. With "control" the user is not at the limit.
#include <mpi-ext.h>
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
static void* idle(void* unused) {
  for (;;) pause();
}
int main(int c, char** v) {
  static char block[1 << 16];
  int rank, holder = getpid(), error = 0, reports, ok = 1;
  double waited = 0;
  char* base;
  MPI_Win win;
  MPI_Init_thread(&c, &v, MPI_THREAD_FUNNELED, &reports);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_allocate(sizeof block, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_Bcast(&holder, 1, MPI_INT, 0, MPI_COMM_WORLD);
  for (int round = 0; round < 12 && ok; round++) {
    pthread_t thread;
    pthread_attr_t small;
    timer_t timer;
    int waiter = 3 - round % 2;
    pthread_attr_init(&small), pthread_attr_setstacksize(&small, 1 << 16);
    if (rank == 0 && !(c > 1 && !strcmp(v[1], "control")))
      for (int i = 0; i < 5000 && !pthread_create(&thread, &small, idle, 0); i++) {
      }
    if (rank == 0)
      MPIX_Win_reclaim_count(win, 1, &reports), MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, win),
          MPI_Win_flush(1, win);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) {
      timer_create(
          CLOCK_MONOTONIC,
          &(struct sigevent){
              .sigev_notify = SIGEV_THREAD_ID, .sigev_signo = SIGSTOP, ._sigev_un._tid = holder},
          &timer);
      timer_settime(timer, 0, &(struct itimerspec){.it_value = {0, 50000000}}, 0);
      for (double end = MPI_Wtime() + 1; MPI_Wtime() < end; MPI_Win_flush(1, win))
        MPI_Put(block, sizeof block, MPI_BYTE, 1, 0, sizeof block, MPI_BYTE, win);
      MPI_Win_unlock(1, win);
    } else if (rank == waiter) {
      usleep(200000);
      double began = MPI_Wtime();
      if (!(error = MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, win)))
        MPIX_Win_reclaim_count(win, 1, &reports), error = MPI_Win_unlock(1, win);
      waited = MPI_Wtime() - began;
      ok = !error && waited < 5;
      kill(holder, SIGCONT);
    }
    MPI_Bcast(&ok, 1, MPI_INT, waiter, MPI_COMM_WORLD);
    if (rank == waiter && (!ok || round == 11))
      printf("RESULT name=no_thread_left ok=%d error=%d waited=%.1fs\n", ok, error, waited);
  }
  MPI_Win_free(&win);
  MPI_Finalize();
  return !ok;
}
