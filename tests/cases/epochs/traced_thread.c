// A tracer stops, for 12 s, only the thread that holds a lock, which is not the rank's first. A
// waiter must get the lock within 5 s. With "control" the tracer stops the first thread as well.
#define _GNU_SOURCE
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <unistd.h>
static MPI_Win win;
static int control;
static void halt(pid_t thread) {
  if (ptrace(PTRACE_SEIZE, thread, 0, 0) || ptrace(PTRACE_INTERRUPT, thread, 0, 0))
    perror("ptrace"), _exit(2);
  waitpid(thread, 0, __WALL);
}
static void* hold(void* unused) {
  pid_t process = getpid(), thread = gettid(), tracer;
  int status;
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win), MPI_Win_flush(0, win);
  MPI_Barrier(MPI_COMM_WORLD);
  prctl(PR_SET_PTRACER, PR_SET_PTRACER_ANY);
  if (!(tracer = fork())) {
    halt(thread);
    if (control) halt(process);
    sleep(12), _exit(0);
  }
  if (waitpid(tracer, &status, 0) < 0 || status) MPI_Abort(MPI_COMM_WORLD, 2);
  MPI_Win_unlock(0, win);
  return unused;
}
int main(int c, char** v) {
  int rank, provided, ok = 1;
  long* base;
  pthread_t thread;
  control = c > 1 && !strcmp(v[1], "control");
  MPI_Init_thread(&c, &v, MPI_THREAD_MULTIPLE, &provided);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  if (rank == 1)
    pthread_create(&thread, 0, hold, 0), pthread_join(thread, 0);
  else
    MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 2) {
    double began = MPI_Wtime();
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win), MPI_Win_unlock(0, win);
    double waited = MPI_Wtime() - began;
    printf("RESULT name=traced_thread ok=%d waited=%.1fs\n", ok = waited < 5, waited);
  }
  MPI_Win_free(&win);
  MPI_Finalize();
  return !ok;
}
