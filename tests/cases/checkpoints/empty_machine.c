/* The only rank of the second of two machines dies, and later that machine falls silent. The
 * survivor's checkpoint calls must end, as they do when the rank is alive ("control"): with
 * MPIX_ERR_UNREACHABLE, or with success. mpiexec -n 2 --machines 2 --expel-after 5. */
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int other_machine;

static void give_up(int signal_number) {
  static const char text[] =
      "RESULT name=empty_machine ok=0 the call still waits after 35 s of silence\n";
  write(1, text, sizeof text - 1);
  kill(-other_machine, SIGKILL);
  _exit(1);
}

int main(int argc, char** argv) {
  int rank, control = argc > 1 && !strcmp(argv[1], "control"),
            restore = argc > 1 && !strcmp(argv[1], "restore");
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  other_machine = getpgrp(); /* a stand-in machine is one process group */
  MPI_Bcast(&other_machine, 1, MPI_INT, 1, MPI_COMM_WORLD);
  long* state;
  MPI_Win win;
  MPI_Win_allocate(4096, 1, MPI_INFO_NULL, MPI_COMM_SELF, &state, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  if (rank == 0) MPIX_Win_checkpoint(win, "state", 1);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) {
    if (!control) raise(SIGKILL);
    MPI_Finalize();
    return 0;
  }
  sleep(1);
  kill(-other_machine, SIGSTOP);
  char runs[80]; /* a stop takes time to reach every thread */
  sprintf(runs, "grep -h ^State /proc/%d/task/*/status | grep -qv stopped", other_machine);
  while (system(runs) == 0) usleep(1000);
  signal(SIGALRM, give_up);
  alarm(35);
  MPI_Count step;
  double start = MPI_Wtime();
  int error =
      restore ? MPIX_Win_restore(win, "state", &step) : MPIX_Win_checkpoint(win, "state", 2);
  alarm(0);
  int ok = error == MPI_SUCCESS || error == MPIX_ERR_UNREACHABLE;
  printf("RESULT name=empty_machine ok=%d error=%d after %.1f s\n", ok, error, MPI_Wtime() - start);
  kill(-other_machine, SIGCONT);
  sleep(2);
  MPI_Finalize();
  return !ok;
}
