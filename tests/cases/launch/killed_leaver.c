// For killed_leaver.sh. Rank 2 is respawned. Then one rank gives up, waits in MPI_Finalize, and is
// killed there. Rank 0 puts to it, or only finalizes if a second argument has all ranks free the
// window first.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static void too_late(int number) {
  static const char text[] =
      "RESULT name=killed_leaver ok=0 a call has waited 15 s for a dead rank\n";
  (void)!write(1, text, sizeof text - 1);
  _exit(number);
}

int main(int argc, char** argv) {
  int victim = atoi(argv[1]), rank, pid = getpid(), flag = 1;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm comm;
  MPIX_Comm_get_respawned(&comm);
  if (comm == MPI_COMM_NULL) {
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 2) raise(SIGKILL);
    if (MPIX_Comm_respawn(MPI_COMM_WORLD, &comm)) MPI_Abort(MPI_COMM_WORLD, 2);
  }
  MPI_Comm_rank(comm, &rank);
  long *base, one = 1;
  MPI_Win win;
  if (MPI_Win_allocate(8, 8, MPI_INFO_NULL, comm, &base, &win)) MPI_Abort(comm, 2);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_Bcast(&pid, 1, MPI_INT, victim, comm);
  MPIX_Comm_agree(comm, &flag);
  if (argc > 2) MPI_Win_free(&win);
  if (rank == 0) {
    sleep(1);  // the others are in MPI_Finalize
    kill(pid, SIGKILL);
    sleep(1);
    signal(SIGALRM, too_late), alarm(15);
    double took = -MPI_Wtime();
    int error = argc > 2 ? MPIX_ERR_PROC_FAILED : MPI_Win_lock(MPI_LOCK_SHARED, victim, 0, win);
    if (!error)
      MPI_Put(&one, 1, MPI_LONG, victim, 0, 1, MPI_LONG, win), error = MPI_Win_unlock(victim, win);
    took += MPI_Wtime();
    MPI_Finalize();
    printf("RESULT name=killed_leaver ok=%d error=%d seconds=%.1f\n",
           error == MPIX_ERR_PROC_FAILED && took < 5, error, took);
    return 0;
  }
  MPI_Finalize();
}
