// Four threads attach 20,000 separate regions to a dynamic window at once, as MPI_THREAD_MULTIPLE
// allows; every call succeeds. A put to each region must then succeed and arrive. With "control"
// the threads take turns.
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
enum { THREADS = 4, EACH = 5000, ALL = THREADS * EACH };
static struct { long value, gap; } cells[ALL];
static MPI_Win win;
static int control, refused;
static pthread_mutex_t turn = PTHREAD_MUTEX_INITIALIZER;
static pthread_barrier_t start;
static void* attach(void* number) {
  pthread_barrier_wait(&start);
  for (int i = 0; i < EACH; i++) {
    if (control) pthread_mutex_lock(&turn);
    if (MPI_Win_attach(win, &cells[(long)number * EACH + i].value, sizeof(long)))
      __sync_fetch_and_add(&refused, 1);
    if (control) pthread_mutex_unlock(&turn);
  }
  return 0;
}
int main(int c, char** v) {
  int provided, rank, failed = 0, missing = 0;
  control = c > 1 && !strcmp(v[1], "control");
  MPI_Init_thread(&c, &v, MPI_THREAD_MULTIPLE, &provided);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int round = 0; round < 5; round++) {
    MPI_Aint first;
    MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_WORLD, &win);
    MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
    memset(cells, 0, sizeof cells);
    if (rank == 0) {
      pthread_t threads[THREADS];
      pthread_barrier_init(&start, 0, THREADS);
      for (long t = 0; t < THREADS; t++) pthread_create(&threads[t], 0, attach, (void*)t);
      for (long t = 0; t < THREADS; t++) pthread_join(threads[t], 0);
      MPI_Get_address(cells, &first);
    }
    MPI_Bcast(&first, 1, MPI_AINT, 0, MPI_COMM_WORLD);
    for (long i = 0, one = 1; rank == 1 && i < ALL; i++) {
      MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, win);
      int error = MPI_Put(&one, 1, MPI_LONG, 0, first + i * sizeof *cells, 1, MPI_LONG, win);
      failed += (MPI_Win_unlock(0, win) | error) != MPI_SUCCESS;
    }
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) {
      MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, win);
      for (int i = 0; i < ALL; i++) missing += cells[i].value != 1;
      MPI_Win_unlock(0, win);
    }
    MPI_Win_free(&win);
  }
  MPI_Bcast(&failed, 1, MPI_INT, 1, MPI_COMM_WORLD);
  int ok = !refused && !failed && !missing;
  if (rank == 0)
    printf(
        "RESULT name=attach_threads ok=%d attaches_refused=%d puts_failed=%d values_missing=%d "
        "of=%d\n",
        ok, refused, failed, missing, 5 * ALL);
  MPI_Finalize();
  return !ok;
}
