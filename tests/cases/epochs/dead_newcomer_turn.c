// A respawned rank dies in its turn. The survivors' next change between MPI_Win_lock_all and
// exclusive locks must take under 5 s. mpiexec -n 4. Arguments: control (a rank of the first world
// dies instead), exclusive (the waiting call is MPI_Win_lock), arbiter (the respawned rank is the
// window's rank 0).
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static void too_late(int number) {
  static const char text[] =
      "RESULT name=dead_newcomer_turn ok=0 a lock on a live, idle target has waited 15 s\n";
  (void)!write(1, text, sizeof text - 1);
  _exit(number);
}

int main(int argc, char** argv) {
  int control = 0, exclusive = 0, victim = 3, rank, flag = 1;
  for (int i = 1; i < argc; i++) {
    control |= !strcmp(argv[i], "control");
    exclusive |= !strcmp(argv[i], "exclusive");
    if (!strcmp(argv[i], "arbiter")) victim = 0;
  }
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm comm;
  MPIX_Comm_get_respawned(&comm);
  if (comm == MPI_COMM_NULL) {
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == victim) raise(SIGKILL);
    if (MPIX_Comm_respawn(MPI_COMM_WORLD, &comm)) MPI_Abort(MPI_COMM_WORLD, 2);
  }
  MPI_Comm_rank(comm, &rank);
  long *base, one = 1;
  MPI_Win win;
  if (MPI_Win_allocate(8, 8, MPI_INFO_NULL, comm, &base, &win)) MPI_Abort(comm, 2);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  if (exclusive) MPI_Win_lock_all(0, win), MPI_Win_unlock_all(win);
  MPIX_Comm_agree(comm, &flag);
  if (rank == (control ? 2 : victim)) raise(SIGKILL);  // it holds no lock
  MPIX_Comm_agree(comm, &flag);
  sleep(2);  // the dead rank's world ends

  if (rank == 1) {
    signal(SIGALRM, too_late), alarm(15);
    double took = -MPI_Wtime();
    int error =
        exclusive ? MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 3 - victim, 0, win) : MPI_Win_lock_all(0, win);
    if (!error) {
      MPI_Put(&one, 1, MPI_LONG, 3 - victim, 0, 1, MPI_LONG, win);
      error = exclusive ? MPI_Win_unlock(3 - victim, win) : MPI_Win_unlock_all(win);
    }
    alarm(0), took += MPI_Wtime();
    printf("RESULT name=dead_newcomer_turn ok=%d error=%d seconds=%.1f\n", !error && took < 5,
           error, took);
  }
  MPI_Win_free(&win);
  MPI_Finalize();
}
