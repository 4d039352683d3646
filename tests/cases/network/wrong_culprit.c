/* One worker's host stops passing large packets (an MTU black hole), or all TCP. Run by
 * wrong_culprit.sh: mpiexec -n 6 --hostfile H --self HOST --expel-after 5, with rank 1 on the sick
 * host. Every rank writes a 4 KiB strip to the highest rank that has not failed, and retries after
 * an error. That host talks well with four others, and the sick one with nobody, so no healthy host
 * should be lost. */
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  static char strip[4096];
  int rank, size, kind;
  char* base;
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Win_allocate(sizeof strip, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_Barrier(MPI_COMM_WORLD);
  sleep(1);
  puts("ready");
  int queue = size - 1;
  for (double end = MPI_Wtime() + 40; MPI_Wtime() < end && queue >= 0; usleep(20000)) {
    int error = MPI_Win_lock(MPI_LOCK_EXCLUSIVE, queue, 0, win);
    if (error == MPI_SUCCESS) {
      MPI_Put(strip, sizeof strip, MPI_BYTE, queue, 0, sizeof strip, MPI_BYTE, win);
      error = MPI_Win_unlock(queue, win);
    }
    MPI_Error_class(error, &kind);
    if (kind == MPIX_ERR_PROC_FAILED) printf("lost %d\n", queue--);
  }
  MPIX_Comm_ack_failed(MPI_COMM_WORLD, size, &kind);
  printf("worked %d\n", rank);
  MPI_Finalize();
  return 0;
}
