// Rank 3 sends four short messages, and its machine then freezes for good. They arrive at once, but
// rank 0 computes for 5 s before it looks. It must still receive them. Needs a core for each rank.
// Rank 1 shares rank 0's machine, and tells the sender when they have reached it.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { WITNESS = 1, SENDER = 3, MESSAGES = 4 };

int main(int argc, char** argv) {
  const int seconds = argc > 1 && strcmp(argv[1], "control") == 0 ? 1 : 5;
  int rank, value = 0, received = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int i = 0; i < 300 && (rank == 0 || rank == SENDER); ++i) {  // the two talk often
    MPI_Sendrecv_replace(&value, 1, MPI_INT, SENDER - rank, 1, SENDER - rank, 1, MPI_COMM_WORLD,
                         MPI_STATUS_IGNORE);
  }
  if (rank == SENDER) {
    usleep(100000);
    for (int i = 0; i < MESSAGES; ++i) MPI_Send(&i, 1, MPI_INT, 0, 2, MPI_COMM_WORLD);
    MPI_Ssend(0, 0, MPI_INT, WITNESS, 0, MPI_COMM_WORLD);  // by the same link
    kill(0, SIGSTOP);
  }
  if (rank == WITNESS) MPI_Recv(0, 0, MPI_INT, SENDER, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (rank == 0) {
    sleep(seconds);
    while (MPI_Recv(&value, 1, MPI_INT, SENDER, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE) ==
           MPI_SUCCESS)
      ++received;
    printf("RESULT name=shunned_late ok=%d sent=%d received=%d\n", received == MESSAGES, MESSAGES,
           received);
  }
  MPI_Finalize();
  return rank == 0 && received != MESSAGES;
}
