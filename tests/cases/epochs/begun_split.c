// One thread calls MPIX_Win_unlock_begin and MPI_Win_unlock while another is inside a long put.
// The put must be whole or refused, and every call must return. control: MPI_Win_unlock alone.
// Argument "small": a put that needs no more credit after the split.
#include <mpi-ext.h>
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static MPI_Win win;
static int bytes = 16 << 20, put = -1;
static char* data;
static void* putter(void* unused) {
  put = MPI_Put(data, bytes, MPI_BYTE, 0, 0, bytes, MPI_BYTE, win);
  return NULL;
}
static void hung(int number) {
  printf("RESULT name=begun_split ok=0 MPI_Win_unlock hangs; put=%d\n", put), fflush(stdout);
  _exit(1);
}

int main(int argc, char** argv) {
  int rank, level, control = 0;
  char* base;
  for (int i = 1; i < argc; i++) {
    control |= !strcmp(argv[i], "control");
    if (!strcmp(argv[i], "small")) bytes = 1 << 20;
  }
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(bytes, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  memset(base, 0, bytes), memset(data = malloc(bytes), 1, bytes);
  if (rank == 0) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);  // so the put waits for credit
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) {
    usleep(600000);
    MPI_Win_unlock(0, win);
  } else {
    pthread_t thread;
    signal(SIGALRM, hung), alarm(12);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    pthread_create(&thread, NULL, putter, NULL);
    usleep(300000);
    const int begun = control ? 0 : MPIX_Win_unlock_begin(0, win);
    const int unlock = MPI_Win_unlock(0, win);
    pthread_join(thread, NULL);
    int reports = 0, landed = 0;
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    MPIX_Win_reclaim_count(win, 0, &reports);
    MPI_Get(data, bytes, MPI_BYTE, 0, 0, bytes, MPI_BYTE, win);
    MPI_Win_unlock(0, win);
    for (int i = 0; i < bytes; i++) landed += data[i];
    printf("RESULT name=begun_split ok=%d put=%d begin=%d unlock=%d landed=%d of %d reports=%d\n",
           landed == (put == MPI_SUCCESS ? bytes : 0), put, begun, unlock, landed, bytes, reports);
  }
  MPI_Win_free(&win);
  return MPI_Finalize();
}
