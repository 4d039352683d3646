// Rank 0 has no memory for many small messages, and makes a blocking send (or, with "exchange",
// MPI_Sendrecv). It must get MPI_ERR_NO_MEM or succeed, and live. "control": it keeps its memory.
// Run with -n 2 --machines 2.
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <sys/resource.h>
#include <unistd.h>

enum { kNotes = 4000 };

int main(int argc, char** argv) {
  int rank, task = 7, note = 0;
  MPI_Comm comm = MPI_COMM_WORLD;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
  MPI_Comm_rank(comm, &rank);
  MPI_Barrier(comm);
  if (rank == 0) {
    struct rlimit ample, none;
    getrlimit(RLIMIT_AS, &ample);
    none = ample, none.rlim_cur = 1;
    sleep(1);
    if (strcmp(argv[argc - 1], "control")) setrlimit(RLIMIT_AS, &none);
    if (argc > 1 && !strcmp(argv[1], "exchange"))
      MPI_Sendrecv(&task, 1, MPI_INT, 1, 1, &note, 1, MPI_INT, 1, 2, comm, MPI_STATUS_IGNORE);
    else
      MPI_Ssend(&task, 1, MPI_INT, 1, 1, comm);
    setrlimit(RLIMIT_AS, &ample);
    for (int i = 0; i < kNotes; ++i) MPI_Recv(&note, 1, MPI_INT, 1, 3, comm, MPI_STATUS_IGNORE);
    MPI_Send(&note, 1, MPI_INT, 1, 4, comm);
  } else {
    MPI_Status status;
    int error;
    usleep(300000);
    for (int i = 0; i < kNotes; ++i) MPI_Send(&i, 1, MPI_INT, 0, 3, comm);
    MPI_Send(&task, 1, MPI_INT, 0, 2, comm);
    do error = MPI_Recv(&note, 1, MPI_INT, 0, MPI_ANY_TAG, comm, &status);
    while (!error && status.MPI_TAG == 1);
    printf("RESULT name=no_mem_small_messages ok=%d\n", !error && note == kNotes - 1);
  }
  MPI_Finalize();
  return note != kNotes - 1;
}
