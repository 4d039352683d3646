/* A thread waits on a robust mutex that lies next to a window's array. MPI_Win_free moves the page
   back, and the later unlock never wakes it.  mpiexec -n 1 ./futex_move */
#define _GNU_SOURCE
#include <mpi.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static struct {
  pthread_mutex_t m;
  double field[4096];
} * s;
static volatile int woke;
static void* waiter(void* p) {
  pthread_mutex_lock(&s->m);
  woke = 1;
  pthread_mutex_unlock(&s->m);
  return p;
}
int main(int c, char** v) {
  int prov;
  MPI_Win win;
  pthread_t t;
  pthread_mutexattr_t a;
  MPI_Init_thread(&c, &v, MPI_THREAD_FUNNELED, &prov);
  s = aligned_alloc(4096, 40960);
  pthread_mutexattr_init(&a);
  pthread_mutexattr_setrobust(&a, PTHREAD_MUTEX_ROBUST);
  pthread_mutex_init(&s->m, &a);
  MPI_Win_create(s->field, sizeof s->field, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &win);
  pthread_mutex_lock(&s->m);
  pthread_create(&t, 0, waiter, 0);
  usleep(500000);
  MPI_Win_free(&win);
  pthread_mutex_unlock(&s->m);
  sleep(3);
  printf("RESULT name=futex_move ok=%d\n", woke);
  return MPI_Finalize();
}
