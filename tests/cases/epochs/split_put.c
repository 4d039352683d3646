// One after another, ranks are killed while they put complex numbers, which follow an 8-byte
// header, into a window on their own machine. Each element must be wholly old or wholly new. With
// "control" they write by MPI_Accumulate with MPI_REPLACE.
#include <complex.h>
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <time.h>
enum { N = 4096 };
struct Field {
  long step;
  double complex cell[N];
};
int main(int c, char** v) {
  static double complex values[2][N];
  int rank, size, split = 0, reports, control = c > 1 && !strcmp(v[1], "control");
  struct Field* field;
  MPI_Win win;
  MPI_Init(&c, &v);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_allocate(sizeof *field, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &field, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  memset(field, 0, sizeof *field);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank > 0) {
    timer_t timer;
    for (int i = 0; i < N; i++) values[0][i] = 1 + I, values[1][i] = 2 + 2 * I;
    MPI_Recv(0, 0, MPI_BYTE, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    timer_create(CLOCK_MONOTONIC,
                 &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGKILL}, &timer);
    timer_settime(timer, 0, &(struct itimerspec){.it_value = {0, 5000000}}, 0);
    for (int i = 0;; i ^= 1) {
      if (control)
        MPI_Accumulate(values[i], N, MPI_C_DOUBLE_COMPLEX, 0, 8, N, MPI_C_DOUBLE_COMPLEX,
                       MPI_REPLACE, win);
      else
        MPI_Put(values[i], N, MPI_C_DOUBLE_COMPLEX, 0, 8, N, MPI_C_DOUBLE_COMPLEX, win);
      MPI_Win_flush(0, win);
    }
  }
  for (int victim = 1; victim < size; victim++) {
    MPI_Send(0, 0, MPI_BYTE, victim, 0, MPI_COMM_WORLD);
    MPI_Recv(0, 0, MPI_BYTE, victim, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    while (MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win) == MPIX_ERR_LOCK_RECLAIMED) {
    }
    for (int i = 0; i < N; i++) split += creal(field->cell[i]) != cimag(field->cell[i]);
    MPIX_Win_reclaim_count(win, 0, &reports);
    MPIX_Win_repaired(win, 0);
    MPI_Win_unlock(0, win);
  }
  printf("RESULT name=split_put ok=%d split_elements=%d deaths=%d\n", !split, split, size - 1);
  MPI_Win_free(&win);
  MPI_Finalize();
  return split != 0;
}
