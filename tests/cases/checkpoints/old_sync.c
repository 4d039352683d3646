// Run by old_sync.sh, with a rank on each of eight machines. With 0, rank 0 saves and syncs 32
// names. With another number, that many machines crash in turn, and it syncs the same names.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  const int crashes = atoi(argv[1]), engine = getppid();
  int me, engines[8], synced = 0, flag = 1;
  long* cell;
  MPI_Win window;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
  MPI_Allgather(&engine, 1, MPI_INT, engines, 1, MPI_INT, MPI_COMM_WORLD);
  MPI_Win_allocate(sizeof *cell, 1, MPI_INFO_NULL, MPI_COMM_SELF, &cell, &window);
  MPIX_Comm_agree(MPI_COMM_WORLD, &flag);
  if (me > 0 && me <= crashes) pause();
  if (me == 0) {
    for (int victim = 1; victim <= crashes; ++victim) {
      kill(engines[victim], SIGKILL);
      MPI_Recv(0, 0, MPI_INT, victim, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
    for (*cell = 0; *cell < 32; ++*cell) {
      char name[24];
      sprintf(name, "n%ld", *cell);
      if (crashes == 0) MPIX_Win_checkpoint(window, name, 7);
      synced += MPIX_Checkpoint_sync(name) == MPI_SUCCESS;
    }
    printf("%d\n", synced);
    fflush(stdout);
  }
  MPIX_Comm_agree(MPI_COMM_WORLD, &flag);
  return MPI_Finalize();
}
