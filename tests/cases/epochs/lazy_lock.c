// One thread waits for a lock that is held until another thread has finished an epoch elsewhere.
// That one's MPI_Win_flush_all must not wait for the first one's lock. With `control` it flushes
// only its own target.
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static MPI_Win win;
static const int one = 1;

static void give_up(int unused) {
  static const char text[] = "RESULT name=lazy_lock ok=0 deadlocked\n";
  write(1, text, sizeof text - 1);
  _exit(1);
}

static void* wait_for_lock(void* unused) {
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
  MPI_Put(&one, 1, MPI_INT, 0, 0, 1, MPI_INT, win);
  MPI_Win_unlock(0, win);
  return NULL;
}

int main(int argc, char** argv) {
  int rank, provided, *base;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &provided);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(sizeof(int), 1, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  if (rank == 0) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) {
    MPI_Recv(NULL, 0, MPI_INT, 2, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Win_unlock(0, win);
  } else if (rank == 2) {
    pthread_t thread;
    signal(SIGALRM, give_up);
    alarm(5);
    pthread_create(&thread, NULL, wait_for_lock, NULL);
    usleep(500000);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, win);
    MPI_Put(&one, 1, MPI_INT, 1, 0, 1, MPI_INT, win);
    argc > 1 ? MPI_Win_flush(1, win) : MPI_Win_flush_all(win);
    MPI_Win_unlock(1, win);
    MPI_Send(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD);
    pthread_join(thread, NULL);
    alarm(0);
    puts("RESULT name=lazy_lock ok=1");
  }
  MPI_Win_free(&win);
  return MPI_Finalize();
}
