// Rank 0 calls MPI_Psend_init while 2.7 MB of its short messages are unreceived. Later its
// partitioned send of one int completes, and it computes for 6 s, or with "die" is killed. Rank 1
// must get that int at once. With "control" there are no other messages. Run with -n 2.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { MOST = 20000 };

int main(int argc, char** argv) {
  const int others = strcmp(argv[argc - 1], "control") == 0 ? 0 : MOST;
  static MPI_Request sends[MOST];
  static double cell;
  int rank, value = 0, ok = 1;
  MPI_Request request;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0) {
    for (int i = 0; i < others; ++i)
      MPI_Isend(&cell, 1, MPI_DOUBLE, 1, 1, MPI_COMM_WORLD, &sends[i]);
    MPI_Psend_init(&value, 1, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_INFO_NULL, &request);
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Waitall(others, sends, MPI_STATUSES_IGNORE);
    MPI_Barrier(MPI_COMM_WORLD);
    value = 42;
    MPI_Start(&request), MPI_Pready(0, request), MPI_Wait(&request, MPI_STATUS_IGNORE);
    if (argc > 1 && strcmp(argv[1], "die") == 0) usleep(300000), raise(SIGKILL);
    sleep(6);
  } else {
    MPI_Barrier(MPI_COMM_WORLD);
    for (int i = 0; i < others; ++i)
      MPI_Recv(&cell, 1, MPI_DOUBLE, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Barrier(MPI_COMM_WORLD);
    sleep(1);
    const double start = MPI_Wtime();
    MPI_Precv_init(&value, 1, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_INFO_NULL, &request);
    MPI_Start(&request);
    const int error = MPI_Wait(&request, MPI_STATUS_IGNORE);
    const double waited = MPI_Wtime() - start;
    ok = error == MPI_SUCCESS && value == 42 && waited < 2;
    printf("RESULT name=partition_unintroduced ok=%d error=%d value=%d waited=%.1f\n", ok, error,
           value, waited);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  if (rank == 0) MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
  return !ok;
}
