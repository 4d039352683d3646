// As epochs/lock_all_order, under MPI_THREAD_MULTIPLE: one thread gets A and is joined, and then
// the main thread gets B. The sum must be 0. With "control" the level is MPI_THREAD_SERIALIZED.
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
static long a, b;
static MPI_Win w;
static void* get_a(void* unused) { return MPI_Get(&a, 1, MPI_LONG, 0, 0, 1, MPI_LONG, w), unused; }
int main(int c, char** v) {
  int rank, level = c > 1 && !strcmp(v[1], "control") ? MPI_THREAD_SERIALIZED : MPI_THREAD_MULTIPLE;
  long *base, one = 1, minus = -1;
  pthread_t thread;
  MPI_Init_thread(&c, &v, level, &level), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &w), *base = 0;
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 2) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, w);
    MPI_Put(&minus, 1, MPI_LONG, 0, 0, 1, MPI_LONG, w), MPI_Win_flush(0, w);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 2) {
    usleep(500000);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, w);
    MPI_Put(&one, 1, MPI_LONG, 1, 0, 1, MPI_LONG, w);
    MPI_Win_unlock(1, w), MPI_Win_unlock(0, w);
  }
  if (rank == 3) {
    MPI_Win_lock_all(0, w);
    pthread_create(&thread, 0, get_a, 0), pthread_join(thread, 0);
    MPI_Get(&b, 1, MPI_LONG, 1, 0, 1, MPI_LONG, w);
    usleep(100000);
    MPI_Win_unlock_all(w);
    printf("RESULT name=lock_all_handed_on ok=%d a=%ld b=%ld\n", a + b == 0, a, b);
  }
  MPI_Win_free(&w), MPI_Finalize();
  return a + b != 0;
}
