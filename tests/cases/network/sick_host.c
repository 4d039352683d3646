// See sick_host.sh. Once the file "go" is there, each rank but the last writes BYTES to the last
// one under its lock, 200 times. The sick host's rank has the lock at first. With "chatter" it
// keeps it, and sends the last rank a short message every 10 ms.
// usage: program SICK_RANK BYTES [chatter]
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#include "../lib/noise.h"

enum { MOST_BYTES = 1 << 20 };
static char data[MOST_BYTES];

int main(int argc, char** argv) {
  int rank, size, kind, reports, done = 0;
  char* base;
  MPI_Win win;
  fill_with_noise(data, MOST_BYTES);
  MPI_Init(&argc, &argv);
  setvbuf(stdout, 0, _IOLBF, 0);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  const int sick = atoi(argv[1]), bytes = atoi(argv[2]), target = size - 1;
  MPI_Win_allocate(MOST_BYTES, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  if (rank == sick) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, win), MPI_Win_flush(target, win);
    sleep(1), puts("ready");
  }
  while (access("go", F_OK)) usleep(10000);

  const double began = MPI_Wtime();
  while (rank == sick && argc > 3 && MPI_Wtime() < began + 60) {
    if (MPI_Send(data, bytes, MPI_BYTE, target, 0, MPI_COMM_WORLD) != MPI_SUCCESS) break;
    usleep(10000);
  }
  if (rank == sick) MPI_Put(data, bytes, MPI_BYTE, target, 0, bytes, MPI_BYTE, win);
  if (rank == sick) MPI_Win_unlock(target, win);
  for (kind = MPI_SUCCESS; rank != target && done < 200 && kind != MPIX_ERR_PROC_FAILED;) {
    int error = MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, win);
    if (error == MPI_SUCCESS) {
      MPI_Put(data, bytes, MPI_BYTE, target, 0, bytes, MPI_BYTE, win);
      error = MPI_Win_unlock(target, win);
    }
    MPI_Error_class(error, &kind);
    if (kind == MPIX_ERR_LOCK_RECLAIMED) MPIX_Win_reclaim_count(win, target, &reports);
    done += kind == MPI_SUCCESS;
    usleep(10000);
  }
  printf("rank%d epochs=%d seconds=%.1f\n", rank, done, MPI_Wtime() - began);
  MPI_Barrier(MPI_COMM_WORLD);
  MPIX_Comm_ack_failed(MPI_COMM_WORLD, size, &kind);
  MPI_Finalize();
}
