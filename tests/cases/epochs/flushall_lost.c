/* A put whose MPI_Win_flush_all returned success is missing at a target that lives.
   Rank 2 holds rank 1's lock, so rank 0's put cannot have been applied. Thread A blocks in
   flush_all; the main thread's flush_all then returns success, and rank 0 dies.  mpiexec -n 3
   --machines 3 */
#include <mpi-ext.h>
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
static MPI_Win win;
static void* other(void* p) {
  MPI_Win_flush_all(win);
  return p;
}
int main(int c, char** v) {
  int prov, r, e = -1, n = 0;
  long *w, x = 42;
  MPI_Init_thread(&c, &v, MPI_THREAD_MULTIPLE, &prov);
  MPI_Comm_rank(MPI_COMM_WORLD, &r);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &w, &win);
  *w = 0;
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  if (r == 2) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, win), MPI_Win_flush(1, win);
  MPI_Barrier(MPI_COMM_WORLD);
  if (r == 0) {
    pthread_t t;
    MPI_Win_lock_all(MPI_MODE_NOCHECK, win);  // so the put waits, and not this
    MPI_Put(&x, 1, MPI_LONG, 1, 0, 1, MPI_LONG, win);
    pthread_create(&t, 0, other, 0);
    usleep(100000);
    e = MPI_Win_flush_all(win);
    MPI_Ssend(&e, 1, MPI_INT, 1, 0, MPI_COMM_WORLD);
    raise(SIGKILL);
  }
  if (r == 2) sleep(1), MPI_Win_unlock(1, win);
  if (r == 1) {
    MPI_Recv(&e, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    sleep(2);
    MPIX_Win_reclaim_count(win, 1, &n);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, win);
    x = *w;
    MPI_Win_unlock(1, win);
    printf("RESULT name=flushall_lost ok=%d flush_all=%d value=%ld reports=%d\n", e != 0 || x == 42,
           e, x, n);
  }
  MPI_Win_free(&win);
  return MPI_Finalize();
}
