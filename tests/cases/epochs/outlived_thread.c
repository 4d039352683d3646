// mpiexec -n 4 --machines 2. Rank 0 outlives the thread that initialized it, while all ranks write.
// It must not be taken for dead. The thread that goes on must take over its robust mutex, or the
// engine would read /proc at every operation.
// chain: for a second, each of rank 0's threads only starts the next and ends.
#define _GNU_SOURCE
#include <linux/futex.h>
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static MPI_Win win;
static int rank;
static double chain_ends;

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return (double)time.tv_sec + 1e-9 * (double)time.tv_nsec;
}

static int holds_robust_mutex(void) {
  struct robust_list_head* head;
  return syscall(SYS_get_robust_list, 0, &head, &(size_t){0}) == 0 &&
         head->list.next != &head->list;
}

static void work(void) {
  const int target = rank ^ 2;
  int errors = 0;
  for (int i = 0; !errors && (i < 20 || now() < chain_ends); ++i) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, win);
    MPI_Put(&i, 1, MPI_INT, target, 0, 1, MPI_INT, win);
    errors = MPI_Win_unlock(target, win);
  }
  errors |= MPI_Barrier(MPI_COMM_WORLD);
  const int holds = holds_robust_mutex();
  printf("RESULT name=outlived_thread ok=%d errors=%d holds=%d\n", !errors && holds, errors, holds);
  fflush(stdout);
  if (errors) MPI_Abort(MPI_COMM_WORLD, 1);
  MPI_Win_free(&win);
  exit(MPI_Finalize());
}

static void* go_on(void* is_first) {
  pthread_t next;
  if (is_first == NULL && now() >= chain_ends) work();
  pthread_detach(pthread_self());
  if (pthread_create(&next, NULL, go_on, NULL) != 0) abort();
  pthread_exit(NULL);
}

int main(int argc, char** argv) {
  int* base;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_SERIALIZED, &(int){0});
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_Barrier(MPI_COMM_WORLD);
  if (argc > 1 && !strcmp(argv[1], "chain")) chain_ends = now() + 1;
  if (rank == 0 && strcmp(argv[argc - 1], "control") != 0) go_on(&rank);
  work();
}
