/* The holder is stopped as a debugger would stop it (ptrace, by its own child) for 15 s. The waiter
 * should get the lock in 5 s. mpiexec -n 3 */
#include <mpi.h>
#include <stdio.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <unistd.h>
int main(int c, char** v) {
  int r;
  long* w;
  MPI_Win win;
  pid_t me = getpid();
  MPI_Init(&c, &v);
  MPI_Comm_rank(MPI_COMM_WORLD, &r);
  MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &w, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  if (r == 1) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win), MPI_Win_flush(0, win);
  MPI_Barrier(MPI_COMM_WORLD);
  if (r == 1) {
    if (!fork()) {
      if (ptrace(PTRACE_ATTACH, me, 0, 0))
        perror("ptrace");
      else
        waitpid(me, 0, 0), sleep(15), ptrace(PTRACE_DETACH, me, 0, 0);
      _exit(0);
    }
    wait(0);
    MPI_Win_unlock(0, win);
  }
  if (r == 2) {
    double t = MPI_Wtime();
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    int e = MPI_Win_unlock(0, win);
    t = MPI_Wtime() - t;
    printf("RESULT name=traced ok=%d waited=%.1fs err=%d\n", t < 5, t, e);
  }
  MPI_Win_free(&win);
  return MPI_Finalize();
}
