/* A member of one group is stopped while it waits in MPIX_Comm_replace. Another group, with no
 * stopped member and three more spares to choose from, must still get its replacement. mpiexec -n 9
 * --machines 3. With "control" that member stops just before its call. */
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static void signal_after(int number, int seconds) {
  timer_t timer;
  timer_create(CLOCK_MONOTONIC,
               &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = number}, &timer);
  timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_sec = seconds}, NULL);
}

int main(int argc, char** argv) {
  int ok = 1, rank, control = argc > 1 && !strcmp(argv[1], "control");
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm group, whole; /* ranks 0-2 are one group, 3-4 another, and 5-8 are spares */
  MPI_Comm_split(MPI_COMM_WORLD, rank < 3 ? 0 : rank < 5 ? 1 : MPI_UNDEFINED, rank, &group);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 2 || rank == 4) sleep(1), raise(SIGKILL);
  if (rank < 5) sleep(2);
  if (rank == 1) {
    signal_after(SIGCONT, 30);
    if (control)
      raise(SIGSTOP);
    else
      signal_after(SIGSTOP, 1);
  }
  if (rank == 0) sleep(2);
  if (rank == 3) sleep(3);
  if (rank < 5) {
    double start = MPI_Wtime();
    int error = MPIX_Comm_replace(group, MPI_COMM_WORLD, &whole);
    double took = MPI_Wtime() - start;
    if (rank == 3)
      printf("RESULT name=spare_held ok=%d error=%d the other group's call took %.1f s\n",
             ok = !error && took < 10, error, took);
  }
  do MPIX_Comm_spare(MPI_COMM_WORLD, &whole);
  while (whole != MPI_COMM_NULL);
  MPI_Finalize();
  return !ok;
}
