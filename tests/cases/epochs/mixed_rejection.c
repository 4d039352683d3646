// On a dynamic window, one thread's long puts end outside the attached memory, while another's
// short ones are sound. No byte of the long ones may land. With "control" there is no second
// thread.
#include <mpi.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { kBytes = 8 << 20, kRounds = 10 };
static char memory[kBytes], word;
static MPI_Aint places[2];
static MPI_Win win;
static atomic_int done, words;

static void* put_words(void* unused) {
  static const char one = 1;
  for (; !done; usleep(20), words++) MPI_Put(&one, 1, MPI_CHAR, 0, places[1], 1, MPI_CHAR, win);
  return NULL;
}

int main(int argc, char** argv) {
  const int control = argc > 1;
  int rank, provided, landed = 0, ok = 1;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &provided);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_WORLD, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_Win_attach(win, memory, kBytes - 4096), MPI_Get_address(memory, &places[0]);
  MPI_Win_attach(win, &word, 1), MPI_Get_address(&word, &places[1]);
  MPI_Bcast(places, 2, MPI_AINT, 0, MPI_COMM_WORLD);
  if (rank == 1) {
    pthread_t thread;
    memset(memory, 1, kBytes);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    if (!control) pthread_create(&thread, NULL, put_words, NULL);
    while (!control && words == 0) usleep(100);
    for (int i = 0; i < kRounds; i++) {
      MPI_Put(memory, kBytes, MPI_CHAR, 0, places[0], kBytes, MPI_CHAR, win);
    }
    done = 1;
    if (!control) pthread_join(thread, NULL);
    MPI_Win_unlock(0, win);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) {
    for (int i = 0; i < kBytes; i++) landed += memory[i];
    ok = landed == 0 && word == !control;
    printf("RESULT name=mixed_rejection ok=%d landed=%d word=%d\n", ok, landed, word);
  }
  MPI_Win_free(&win);
  MPI_Finalize();
  return !ok;
}
