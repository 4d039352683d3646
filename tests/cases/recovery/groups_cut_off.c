/* For groups_cut_off.sh: 4 ranks on 2 machines. The second machine freezes for longer than
 * --expel-after, while the groups {0, 2} and {1} make an intercommunicator. Rank 1's call must fail
 * as rank 0's does. With "control" nothing freezes. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
static void hung(int signal) {
  static const char text[] = "RESULT name=groups_cut_off ok=0 the call still waits after 25 s\n";
  _exit(write(1, text, sizeof text - 1) ? 3 : signal);
}
int main(int argc, char** argv) {
  int me, spanning[] = {0, 2}, whole[] = {1}, control = !strcmp(argv[1], "control");
  MPI_Group world, groups[2];
  MPI_Comm inter;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_group(MPI_COMM_WORLD, &world);
  MPI_Group_incl(world, 2, spanning, &groups[0]);
  MPI_Group_incl(world, 1, whole, &groups[1]);
  MPI_Barrier(MPI_COMM_WORLD);
  if (me == 3 && !control) {
    usleep(100000);
    pid_t machine = getpgrp();
    if (fork() == 0) {
      setsid();
      kill(-machine, SIGSTOP);
      sleep(9);
      kill(-machine, SIGCONT);
      _exit(0);
    }
  }
  sleep(1);
  if (me < 3) {
    signal(SIGALRM, hung);
    alarm(25);
    int error = MPI_Intercomm_create_from_groups(groups[me % 2], 0, groups[1 - me % 2], 0, "tag",
                                                 MPI_INFO_NULL, MPI_ERRORS_RETURN, &inter);
    alarm(0);
    MPI_Error_class(error, &error);
    printf("RESULT name=groups_cut_off ok=%d rank=%d class=%d\n", control == !error, me, error);
    fflush(stdout);
  }
  MPI_Finalize();
  return 0;
}
