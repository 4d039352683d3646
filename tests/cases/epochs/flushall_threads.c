/* No fault. 4 threads share one lock_all epoch; each does Get; MPI_Win_flush_all; checks its
   buffer. mpiexec -n 2 [--machines 2] ./flushall_threads [flush]   ("flush": control with
   MPI_Win_flush) */
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
enum { T = 4, N = 5000 };
static MPI_Win win;
static int control;
static long bad[T], errs[T], buf[T][N];
static void* work(void* p) {
  long t = (long)p;
  for (int i = 0; i < N; i++) {
    volatile long* b = &buf[t][i];
    *b = -1;
    int e = MPI_Get((void*)b, 1, MPI_LONG, 1, t, 1, MPI_LONG, win);
    e |= control ? MPI_Win_flush(1, win) : MPI_Win_flush_all(win);
    if (e)
      errs[t]++;
    else if (*b != 100 + t)
      bad[t]++;
  }
  return 0;
}
int main(int c, char** v) {
  int prov, r;
  long* w;
  control = c > 1;
  MPI_Init_thread(&c, &v, MPI_THREAD_MULTIPLE, &prov);
  MPI_Comm_rank(MPI_COMM_WORLD, &r);
  MPI_Win_allocate(T * 8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &w, &win);
  MPI_Win_lock_all(0, win);
  for (int t = 0; t < T; t++) w[t] = 100 + t;
  MPI_Win_sync(win);
  MPI_Barrier(MPI_COMM_WORLD);
  if (r == 0) {
    pthread_t th[T];
    long b = 0, e = 0;
    for (long t = 0; t < T; t++) pthread_create(&th[t], 0, work, (void*)t);
    for (int t = 0; t < T; t++) pthread_join(th[t], 0), b += bad[t], e += errs[t];
    printf("RESULT name=flushall_threads ok=%d unfilled=%ld of %d errors=%ld\n", !b && !e, b, T * N,
           e);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Win_unlock_all(win);
  MPI_Win_free(&win);
  return MPI_Finalize();
}
