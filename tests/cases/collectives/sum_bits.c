/* The guide's recipe 2 with one MPI_SUM in each step, as any implicit solver or mass fixer has.
 * With an argument, that rank dies at step 130. */
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char** argv) {
  MPI_Comm comm;
  MPI_Win win;
  MPI_Count step;
  static double x;
  double sum = 0;
  int me = -1, rank, size, e;
  MPI_Init(&argc, &argv);
  MPIX_Comm_get_respawned(&comm);
  if (comm == MPI_COMM_NULL)
    comm = MPI_COMM_WORLD, MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN),
    MPI_Comm_rank(comm, &me);
  MPI_Comm_rank(comm, &rank), MPI_Comm_size(comm, &size);
  for (;;) {
    MPI_Win_create(&x, 8, 8, MPI_INFO_NULL, comm, &win),
        MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
    if ((e = MPIX_Win_restore(win, "x", &step)) == MPIX_ERR_NO_CHECKPOINT)
      x = .1 + .7 * rank / size, step = e = 0;
    while (!e && step < 400) {
      if (argc > 1 && me == atoi(argv[1]) && step == 130) raise(SIGKILL);
      if ((e = MPI_Allreduce(&x, &sum, 1, MPI_DOUBLE, MPI_SUM, comm))) break;
      x = .95 * x + .05 * sum / size, x = 3.9 * x * (1 - x);
      if (++step % 50 == 0 && step < 400) e = MPIX_Win_checkpoint(win, "x", step);
    }
    if (e) MPIX_Win_revoke(win), MPIX_Comm_revoke(comm);
    MPI_Win_free(&win);
    int done = !e;
    if (!MPIX_Comm_agree(comm, &done) && done) break;
    if (MPIX_Comm_respawn(comm, &comm)) MPI_Abort(MPI_COMM_WORLD, 1);
  }
  if (!rank) printf("sum %.17g\n", sum);
  return MPI_Finalize();
}
