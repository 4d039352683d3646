// One after another, ranks are killed while they put a struct of a step number and complex numbers.
// Each complex number must be wholly old or wholly new. With "control" they put only the latter.
#include <complex.h>
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <time.h>

enum { kCells = 4096 };
struct Field {
  long step;
  double complex cell[kCells];
};

static void put_until_killed(MPI_Win win, int control) {
  static struct Field fields[2];
  timer_t timer;
  MPI_Datatype whole;
  MPI_Type_create_struct(2, (int[]){1, kCells}, (MPI_Aint[]){0, 8},
                         (MPI_Datatype[]){MPI_LONG, MPI_C_DOUBLE_COMPLEX}, &whole);
  MPI_Type_commit(&whole);
  for (int i = 0; i < kCells; ++i) fields[0].cell[i] = 1 + I, fields[1].cell[i] = 2 + 2 * I;
  MPI_Recv(0, 0, MPI_BYTE, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
  timer_create(CLOCK_MONOTONIC,
               &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGKILL}, &timer);
  timer_settime(timer, 0, &(struct itimerspec){.it_value = {0, 5000000}}, 0);
  for (int i = 0;; i ^= 1) {
    if (control) {
      MPI_Put(fields[i].cell, kCells, MPI_C_DOUBLE_COMPLEX, 0, 8, kCells, MPI_C_DOUBLE_COMPLEX,
              win);
    } else {
      MPI_Put(&fields[i], 1, whole, 0, 0, 1, whole, win);
    }
    MPI_Win_flush(0, win);
  }
}

int main(int argc, char** argv) {
  const int control = strcmp(argv[argc - 1], "control") == 0;
  int rank, size, split = 0, reports;
  struct Field* field;
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_allocate(sizeof *field, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &field, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  memset(field, 0, sizeof *field);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank > 0) put_until_killed(win, control);
  for (int victim = 1; victim < size; ++victim) {
    MPI_Send(0, 0, MPI_BYTE, victim, 0, MPI_COMM_WORLD);
    MPI_Recv(0, 0, MPI_BYTE, victim, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    while (MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win) == MPIX_ERR_LOCK_RECLAIMED) {
    }
    for (int i = 0; i < kCells; ++i) split += creal(field->cell[i]) != cimag(field->cell[i]);
    MPIX_Win_reclaim_count(win, 0, &reports);
    MPIX_Win_repaired(win, 0);
    MPI_Win_unlock(0, win);
  }
  printf("RESULT name=split_struct ok=%d split_elements=%d deaths=%d\n", !split, split, size - 1);
  MPI_Win_free(&win);
  MPI_Finalize();
  return split != 0;
}
