/* One of two machines is frozen for longer than --expel-after while its rank waits in a save, and
 * then returns. The cut-off is final, so both ranks must leave that call with an error, and no
 * later save may succeed. mpiexec -n 2 --machines 2 --expel-after 5. "early": frozen before the
 * call. "control": for 4 s.
 */
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static void give_up(int signal_number) {
  static const char text[] =
      "RESULT name=save_after_freeze ok=0 a rank is still in a save 20 s after the machine "
      "returned\n";
  write(1, text, sizeof text - 1);
  _exit(1);
}

int main(int argc, char** argv) {
  int ok = 1, rank, control = argc > 1 && !strcmp(argv[1], "control"),
      early = argc > 1 && !strcmp(argv[1], "early");
  int frozen_for = control ? 4 : 9;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  int other_machine = getpgrp(); /* a stand-in machine is one process group */
  MPI_Bcast(&other_machine, 1, MPI_INT, 1, MPI_COMM_WORLD);
  long* state;
  MPI_Win win;
  MPI_Win_allocate(4096, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &state, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPIX_Win_checkpoint(win, "state", 1);
  signal(SIGALRM, give_up);
  alarm(1 + frozen_for + 20);

  if (rank == 1 && early) sleep(2);
  if (rank == 0) { /* the slower of the two */
    sleep(1);
    kill(-other_machine, SIGSTOP);
    if (fork() == 0) sleep(frozen_for), kill(-other_machine, SIGCONT), _exit(0);
  }
  int error = MPIX_Win_checkpoint(win, "state", 2);
  printf("rank %d: the save gave %d\n", rank, error);
  const int expected = control ? MPI_SUCCESS : MPIX_ERR_UNREACHABLE;
  for (int step = 3; step < 8 && (ok = error == expected); step++, sleep(1))
    error = MPIX_Win_checkpoint(win, "state", step);
  alarm(0);
  printf("RESULT name=save_after_freeze ok=%d the last save gave %d\n", ok &= error == expected,
         error);
  MPI_Win_free(&win);
  MPI_Finalize();
  return !ok;
}
