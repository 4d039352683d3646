/* A thread flips flags in a window during one save. A later save, made when all is still, succeeds;
 * then the saver's machine crashes. The restore must give the bytes of that later save. mpiexec -n
 * 3 --machines 3. With "control" the thread has stopped before the first save. */
#include <mpi-ext.h>
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { kWords = 1 << 20, kApart = 1 << 13, kNames = 20 };
static volatile long* state;
static volatile int stop;

static void* worker(void* unused) {
  while (!stop) {
    for (int i = 0; i < kWords; i += kApart) state[i] = 1; /* busy */
    for (int i = 0; i < kWords; i += kApart) state[i] = 0; /* idle */
  }
  return NULL;
}

int main(int argc, char** argv) {
  int ok = 1, rank, provided, control = argc > 1 && !strcmp(argv[1], "control");
  char name[16];
  MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &provided);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win win;
  MPI_Win_allocate(kWords * sizeof(long), 1, MPI_INFO_NULL, MPI_COMM_SELF, (void*)&state, &win);
  memset((void*)state, 0, kWords * sizeof(long));
  for (int n = 0; rank == 1 && n < kNames; n++) {
    pthread_t thread;
    snprintf(name, sizeof name, "state-%d", n);
    stop = 0;
    pthread_create(&thread, NULL, worker, NULL);
    usleep(20000);
    if (!control) MPIX_Win_checkpoint(win, name, 1);
    stop = 1;
    pthread_join(thread, NULL); /* from here on every word is 0 */
    for (int step = 2; step <= 4; step++) MPIX_Win_checkpoint(win, name, step);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) sleep(1), kill(0, SIGKILL); /* a stand-in machine is one process group */
  if (rank == 0) {
    int wrong = 0, spoiled = 0, other_steps = 0;
    MPI_Recv(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE); /* fails at the crash */
    for (int n = 0; n < kNames; n++) {
      MPI_Count step;
      snprintf(name, sizeof name, "state-%d", n);
      MPIX_Win_restore(win, name, &step);
      int before = wrong;
      for (int i = 0; i < kWords; i++) wrong += state[i] != 0;
      spoiled += wrong > before;
      other_steps += step != 4;
    }
    printf("RESULT name=stale_copy ok=%d wrong_words=%d in %d of %d checkpoints, other_steps=%d\n",
           ok = !wrong && !other_steps, wrong, spoiled, kNames, other_steps);
  }
  MPI_Win_free(&win);
  MPI_Finalize();
  return !ok;
}
