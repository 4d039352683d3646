// One thread flushes a small put while another is inside a long MPI_Put, and the rank dies before
// that call returns. The long put is torn, and no flush has covered it, so the report must name
// every byte that it wrote.
#include <mpi-ext.h>
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { kBytes = 200 << 20 };
static MPI_Win win;
static char* data;
static volatile int began;

static void* put(void* unused) {
  began = 1;
  MPI_Put(data, kBytes, MPI_BYTE, 0, 0, kBytes, MPI_BYTE, win);
  return NULL;
}

// Rank 0 is the target and rank 1 has the threads. With `control`, nothing is flushed.
int main(int argc, char** argv) {
  int rank, provided, reports = 0;
  char *base, mark = 1;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &provided);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_allocate(rank == 0 ? kBytes + 1 : 0, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  if (rank == 0)
    memset(base, 0, kBytes + 1);
  else
    memset(data = malloc(kBytes), 1, kBytes);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) {
    pthread_t thread;
    MPI_Win_lock_all(0, win);
    MPI_Put(&mark, 1, MPI_BYTE, 0, kBytes, 1, MPI_BYTE, win);
    pthread_create(&thread, NULL, put, NULL);
    while (!began) usleep(100);
    usleep(10000);
    if (argc < 2) MPI_Win_flush(0, win);
    raise(SIGKILL);
  }
  MPI_Recv(NULL, 0, MPI_BYTE, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPIX_Win_reclaim_count(win, 0, &reports);
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
  MPIX_Win_reclaim_count(win, 0, &reports);
  long written = 0, left = 0;
  for (long i = 0; i < kBytes; i++) written += base[i];
  for (int report = 0; report < reports; report++) {  // rolls back what is reported
    int origin, cause, flags[16];
    MPI_Count ranges;
    MPI_Aint offsets[16], lengths[16];
    MPIX_Win_reclaim_info(win, 0, report, &origin, &cause, &ranges);
    MPIX_Win_reclaim_ranges(win, 0, report, 16, offsets, lengths, flags);
    for (int i = 0; i < ranges && i < 16; i++) memset(base + offsets[i], 0, lengths[i]);
  }
  for (long i = 0; i < kBytes; i++) left += base[i];
  MPI_Win_unlock(0, win);
  printf("RESULT name=half_saved_put ok=%d put=%d written=%ld reports=%d torn_but_unreported=%ld\n",
         left == 0 || written == kBytes, kBytes, written, reports, left);
  MPI_Win_free(&win);
  MPI_Finalize();
  return left != 0 && written != kBytes;
}
