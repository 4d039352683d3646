/* Rank 2's engine alone is stopped (its ranks run on). Rank 2 then locks rank 0, which lives.
   The call must end within 5 s. mpiexec -n 3 --machines 3 */
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static void late(int s) {
  static char m[] = "RESULT name=engine_stop ok=0 still blocked after 50 s\n";
  write(1, m, sizeof m - 1);
  kill(getppid(), SIGCONT);
}
int main(int c, char** v) {
  int r;
  long *w, x = 1;
  MPI_Win win;
  MPI_Init(&c, &v);
  MPI_Comm_rank(MPI_COMM_WORLD, &r);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &w, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  if (r == 2) {
    sleep(1);
    signal(SIGALRM, late);
    alarm(50);
    kill(getppid(), SIGSTOP);
    double t = MPI_Wtime();
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    MPI_Put(&x, 1, MPI_LONG, 0, 0, 1, MPI_LONG, win);
    int e = MPI_Win_unlock(0, win);
    t = MPI_Wtime() - t;
    alarm(0);
    if (t < 49) printf("RESULT name=engine_stop ok=%d waited=%.1f err=%d\n", t < 5, t, e);
    fflush(stdout);
  } else
    sleep(55), MPIX_Comm_failure_ack(MPI_COMM_WORLD);
  MPI_Win_free(&win);
  return MPI_Finalize();
}
