// SIGTERM cuts it short, and it ends with 0 all the same. usage: program_cut_short HOW
// child: in a step that it runs. sigwait: in its loop. late: in a handler after MPI_Finalize.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static void note(int signal) {}
static void announce(void) { printf("running %d\n", getpid()), fflush(stdout); }
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  long value = 0;
  MPIX_State_protect("value", &value, 1, MPI_LONG);
  if (strcmp(argv[1], "sigwait") == 0) {
    sigset_t term;
    int signal;
    sigemptyset(&term), sigaddset(&term, SIGTERM);
    sigprocmask(SIG_BLOCK, &term, NULL);
    MPIX_State_protect("other", &signal, 1, MPI_INT);
    announce();
    sigwait(&term, &signal);
    sigprocmask(SIG_UNBLOCK, &term, NULL);
  }
  MPI_Finalize();
  if (strcmp(argv[1], "late") == 0) signal(SIGTERM, note), announce(), pause();
  if (strcmp(argv[1], "child") == 0) announce(), system("exec sleep 20");
}
