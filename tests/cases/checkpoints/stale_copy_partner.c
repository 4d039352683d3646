/* One receive lands in a window while a save waits for the machine of its second copy, which then
 * crashes. The word is cleared, and later saves succeed with nothing pending. After the saver's
 * crash the restore must give their bytes. mpiexec -n 4 --machines 4. */
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { kWords = 32 << 20, kSaver = 1, kPartner = 3 };

int main(int argc, char** argv) {
  int ok = 1, rank, groups[4], group = getpgrp(), control = argc > 1 && !strcmp(argv[1], "control");
  long *state, letter = 9;
  MPI_Request request;
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(rank <= kSaver ? kWords * sizeof(long) : 8, 1, MPI_INFO_NULL, MPI_COMM_SELF,
                   &state, &win);
  for (int i = 0; rank == kSaver && i < kWords; i++) state[i] = 7;
  if (rank == kSaver) MPI_Irecv(state, 1, MPI_LONG, 0, 1, MPI_COMM_WORLD, &request);
  MPI_Allgather(&group, 1, MPI_INT, groups, 1, MPI_INT,
                MPI_COMM_WORLD); /* a stand-in machine is one process group */
  if (rank == kSaver) {
    MPIX_Win_checkpoint(win, "state-0", 1);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    state[0] = 7;
    for (int step = 2; step <= 4; step++) MPIX_Win_checkpoint(win, "state-0", step);
    sleep(2), kill(0, SIGKILL);
  }
  if (rank == 0) {
    MPI_Count step = 0;
    usleep(40000);
    kill(-groups[kPartner], SIGSTOP);
    usleep(100000);
    MPI_Send(&letter, 1, MPI_LONG, kSaver, 1, MPI_COMM_WORLD);
    usleep(100000);
    kill(-groups[kPartner], control ? SIGCONT : SIGKILL);
    MPI_Recv(NULL, 0, MPI_INT, kSaver, 0, MPI_COMM_WORLD,
             MPI_STATUS_IGNORE); /* fails at the crash */
    int error = MPIX_Win_restore(win, "state-0", &step), wrong = 0;
    for (int i = 0; i < kWords; i++) wrong += state[i] != 7;
    printf("RESULT name=stale_copy_partner ok=%d error=%d step=%d wrong_words=%d\n",
           ok = !error && step == 4 && !wrong, error, (int)step, wrong);
  }
  MPI_Win_free(&win);
  MPI_Finalize();
  return !ok;
}
