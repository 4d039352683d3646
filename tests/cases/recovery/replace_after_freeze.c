/* One of two machines is frozen past --expel-after during an MPIX_Comm_replace, and returns. Each
 * survivor repeats what failed; all must end with one working communicator, or with errors. mpiexec
 * -n 4 --machines 2 --expel-after 5. With "control" the freeze lasts 4 s. */
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static void give_up(int signal_number) {
  static const char text[] =
      "RESULT name=replace_after_freeze ok=0 a rank still waits 20 s after the machine returned\n";
  write(1, text, sizeof text - 1);
  _exit(1);
}

int main(int argc, char** argv) {
  int rank, error, frozen_for = argc > 1 && !strcmp(argv[1], "control") ? 4 : 9;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  int other_machine = getpgrp(); /* a stand-in machine is one process group */
  MPI_Bcast(&other_machine, 1, MPI_INT, 2, MPI_COMM_WORLD);
  MPI_Comm group, whole;
  MPI_Comm_split(MPI_COMM_WORLD, rank < 3 ? 0 : MPI_UNDEFINED, rank,
                 &group); /* rank 3 is a spare */
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) sleep(1), raise(SIGKILL);
  signal(SIGALRM, give_up);
  alarm(2 + frozen_for + 20);
  if (rank == 0) {
    sleep(2);
    kill(-other_machine, SIGSTOP);
    if (fork() == 0) sleep(frozen_for), kill(-other_machine, SIGCONT), _exit(0);
  }
  if (rank == 3) MPIX_Comm_spare(MPI_COMM_WORLD, &group);
  for (int tries = 0, mended = rank == 3; group != MPI_COMM_NULL && tries < 3;
       tries++, mended = 0) {
    error = mended ? MPI_SUCCESS : MPIX_Comm_replace(group, MPI_COMM_WORLD, &whole);
    if (!mended) printf("rank %d: replace gave %d\n", rank, error);
    if (!mended && !error) group = whole;
    if (!error && !(error = MPI_Barrier(group))) break;
    for (int n = 0, state; n < 50; n++, usleep(100000))
      MPIX_Comm_rank_state(MPI_COMM_WORLD, 2, &state);
  }
  alarm(0);
  if (group != MPI_COMM_NULL)
    printf("RESULT name=replace_after_freeze ok=%d error=%d\n", (error == 0) == (frozen_for == 4),
           error);
  MPI_Finalize();
  return 0;
}
