/* Run by lost_listers.sh, on eight machines. usage: PROGRAM SAVER SURVIVORS [LISTER]
 * That rank saves, and at once crashes every machine whose digit is not among SURVIVORS. Rank 0
 * then restores. Neither its machine nor that of rank 4 keeps the list of this name.
 * With a LISTER, that machine is frozen to hold up a second save, in which the saver dies. */
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { MACHINES = 8 };

int main(int argc, char** argv) {
  int rank, saver = atoi(argv[1]), own = getpgrp(), groups[MACHINES];
  long* state;
  MPI_Win win;
  MPI_Count step = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(sizeof *state, 1, MPI_INFO_NULL, MPI_COMM_SELF, &state, &win);
  MPI_Gather(&own, 1, MPI_INT, groups, 1, MPI_INT, 0, MPI_COMM_WORLD);
  MPI_Gather(&own, 1, MPI_INT, groups, 1, MPI_INT, saver, MPI_COMM_WORLD);
  if (rank == saver) {
    *state = 42;
    MPIX_Win_checkpoint(win, "c", 7);
    MPIX_Win_restore(win, "c", &step); /* so both holders know that the save is over */
    if (argc > 3) {
      MPI_Request request;
      kill(-groups[atoi(argv[3])], SIGSTOP);
      MPIX_Win_icheckpoint(win, "c", 7, &request);
      sleep(5); /* nothing tells a rank how far a save has come */
    }
    for (int i = 0; i < MACHINES; i++)
      if (i != rank && !strchr(argv[2], '0' + i)) kill(-groups[i], SIGSTOP);
    if (argc > 3) raise(SIGKILL);
    for (int turn = 1; turn <= MACHINES; turn++) { /* its own comes last */
      int i = (rank + turn) % MACHINES;
      if (!strchr(argv[2], '0' + i)) kill(-groups[i], SIGKILL);
    }
  }
  if (rank == 0 && argc > 3) {
    MPI_Recv(NULL, 0, MPI_INT, saver, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    for (int i = 1; i < MACHINES; i++)
      if (!strchr(argv[2], '0' + i)) kill(-groups[i], SIGKILL);
  }
  if (rank == 0) {
    for (int i = 1; i < MACHINES; i++) /* each fails at that crash */
      if (!strchr(argv[2], '0' + i))
        MPI_Recv(NULL, 0, MPI_INT, i, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    *state = 0;
    MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
    int error = MPIX_Win_restore(win, "c", &step);
    printf("restored=%s\n", !error && step == 7 && *state == 42 ? "7" : "none");
  }
  MPI_Win_free(&win);
  return MPI_Finalize();
}
