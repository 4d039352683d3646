/* Rank 0's main thread leaves with pthread_exit; a worker thread carries on. Its dynamic window
 * must stay alive. mpiexec -n 2 */
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static void* rest(void* p) {
  int r, prov;
  long x = 42;
  static long cell;
  MPI_Win win;
  MPI_Init_thread(0, 0, MPI_THREAD_FUNNELED, &prov);
  MPI_Comm_rank(MPI_COMM_WORLD, &r);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  int e = MPI_Win_create(&cell, 8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &win);
  if (!e) {
    MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
    sleep(2);
    if (r) {
      MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
      MPI_Put(&x, 1, MPI_LONG, 0, 0, 1, MPI_LONG, win);
      e = MPI_Win_unlock(0, win);
    } else
      sleep(1);
  }
  if (r) printf("RESULT name=main_exit ok=%d err=%d\n", !e, e), fflush(stdout);
  MPI_Finalize();
  exit(0);
}
int main(void) {
  pthread_t t;
  pthread_create(&t, 0, rest, 0);
  sleep(1);
  pthread_exit(0);
}
