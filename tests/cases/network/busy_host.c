// See busy_host.sh. Once the file "go" is there, every rank but 0 and the last moves BYTES to rank
// 0, again and again for SECONDS. The last one makes short epochs there meanwhile. No call may
// fail. usage: program put|send BYTES SECONDS
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "../lib/noise.h"

int main(int argc, char** argv) {
  int rank, size, error = MPI_SUCCESS, rounds = 0;
  char* base;
  MPI_Win win;
  MPI_Init(&argc, &argv);
  setvbuf(stdout, 0, _IOLBF, 0);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  const int is_last = rank == size - 1, sends = !strcmp(argv[1], "send") && !is_last;
  const int most = atoi(argv[2]), bytes = is_last ? 8 : most;
  char* data = calloc(most, 1);
  fill_with_noise(data, most);
  MPI_Win_allocate((MPI_Aint)most * size, most, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_Barrier(MPI_COMM_WORLD);
  puts("ready");
  while (access("go", F_OK)) usleep(10000);

  const double began = MPI_Wtime();
  double longest = 0;
  for (double at = began; rank != 0 && !error && at < began + atoi(argv[3]); rounds++) {
    if (sends) {
      error = MPI_Send(data, bytes, MPI_BYTE, 0, 0, MPI_COMM_WORLD);
    } else if (!(error = MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, win))) {
      MPI_Put(data, bytes, MPI_BYTE, 0, rank, bytes, MPI_BYTE, win);
      error = MPI_Win_unlock(0, win);
    }
    if (MPI_Wtime() - at > longest) longest = MPI_Wtime() - at;
    usleep(10000);
    at = MPI_Wtime();
  }
  if (sends && rank != 0) MPI_Send(data, 0, MPI_BYTE, 0, 1, MPI_COMM_WORLD);
  for (int left = sends && rank == 0 ? size - 2 : 0; left > 0 && !error;) {
    MPI_Status status;
    error = MPI_Recv(data, bytes, MPI_BYTE, MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &status);
    left -= status.MPI_TAG;
  }
  if (!error) error = MPI_Barrier(MPI_COMM_WORLD);
  printf("rank%d error=%d rounds=%d longest=%.1f\n", rank, error, rounds, longest);
  MPI_Finalize();
}
