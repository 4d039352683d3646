// Rank 3 sends four short messages to rank 0, on another machine, and dies. Rank 0 has a lock on
// its window, and computes meanwhile. All four had arrived a second before it looks, so it must
// receive them. Needs a core for each rank.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { SENDER = 3, MESSAGES = 4 };

int main(int argc, char** argv) {
  const int control = argc > 1 && strcmp(argv[1], "control") == 0;
  int rank, value = 0, received = 0, *base;
  MPI_Win window;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(sizeof *base, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &window);
  MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
  if (rank == 0 && !control) {
    MPI_Win_lock(MPI_LOCK_SHARED, SENDER, 0, window);
    MPI_Win_flush(SENDER, window);
  }
  for (int i = 0; i < 300 && (rank == 0 || rank == SENDER); ++i) {  // the two talk often
    MPI_Sendrecv_replace(&value, 1, MPI_INT, SENDER - rank, 1, SENDER - rank, 1, MPI_COMM_WORLD,
                         MPI_STATUS_IGNORE);
  }
  if (rank == SENDER) {
    usleep(100000);
    for (int i = 0; i < MESSAGES; ++i) MPI_Send(&i, 1, MPI_INT, 0, 2, MPI_COMM_WORLD);
    raise(SIGKILL);
  }
  if (rank == 0) {
    usleep(1100000);
    if (!control) MPI_Win_unlock(SENDER, window);
    while (MPI_Recv(&value, 1, MPI_INT, SENDER, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE) ==
           MPI_SUCCESS)
      ++received;
    printf("RESULT name=last_messages ok=%d sent=%d received=%d\n", received == MESSAGES, MESSAGES,
           received);
  }
  MPI_Win_free(&window);
  MPI_Finalize();
  return rank == 0 && received != MESSAGES;
}
