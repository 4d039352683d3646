// A rank has put 560 kB to a machine that is stopped for 1.8 s. Its next put, to a third and
// healthy machine, must still leave within 50 ms. The case allows 300.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { BYTES = 560000 };
static double now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec + t.tv_nsec / 1e9;
}

int main(int argc, char** argv) {
  int rank, control = argc > 1 && !strcmp(argv[1], "control"), machine = getpgrp(), ok = 1;
  volatile double* base;
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(BYTES, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  *base = 0;
  MPI_Bcast(&machine, 1, MPI_INT, 1, MPI_COMM_WORLD);
  MPI_Win_lock_all(0, win);
  MPI_Win_flush(1, win), MPI_Win_flush(2, win);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) {
    char* strip = calloc(1, BYTES);
    if (!control && fork() == 0)
      kill(-machine, SIGSTOP), usleep(1800000), kill(-machine, SIGCONT), _exit(0);
    usleep(50000);
    MPI_Put(strip, BYTES - 8, MPI_BYTE, 1, 8, BYTES - 8, MPI_BYTE, win);
    usleep(100000);
    double issued = now();
    MPI_Put(&issued, 1, MPI_DOUBLE, 1, 0, 1, MPI_DOUBLE, win);
    MPI_Put(&issued, 1, MPI_DOUBLE, 2, 0, 1, MPI_DOUBLE, win);
    MPI_Win_flush(2, win);
    double took = now() - issued;
    printf("RESULT name=held_by_third ok=%d flush_to_healthy_machine=%.0fms\n", ok = took < 0.3,
           took * 1000);
  }
  MPI_Win_unlock_all(win);
  MPI_Win_free(&win);
  MPI_Finalize();
  return !ok;
}
