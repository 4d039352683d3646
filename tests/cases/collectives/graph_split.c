// Ranks are killed, one after another, while all call MPI_Dist_graph_create in a loop.
// Each call must succeed at every survivor or fail at every survivor, as other constructors do.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/time.h>
#include <unistd.h>

enum { EDGES = 2000, SUCCEEDED = 1, FAILED = 2 };

int main(int argc, char** argv) {
  const int control = argc > 1 && strcmp(argv[1], "control") == 0, degree = EDGES;
  int rank, size, splits = 0, deaths = 0, to[EDGES], from[EDGES];
  MPI_Comm comm, made;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_dup(MPI_COMM_WORLD, &comm);
  srand(getpid());
  for (; MPI_Comm_size(comm, &size), MPI_Comm_rank(comm, &rank), size > 9; ++deaths) {
    for (int i = 0; i < EDGES; ++i) to[i] = (rank + 1) % size, from[i] = (rank + size - 1) % size;
    if (rank == size - 1)
      setitimer(ITIMER_REAL, &(struct itimerval){.it_value.tv_usec = 20000 + rand() % 20000}, NULL);
    for (int going = 1; going;) {
      const int error =
          control ? MPI_Dist_graph_create_adjacent(comm, EDGES, from, MPI_UNWEIGHTED, EDGES, to,
                                                   MPI_UNWEIGHTED, MPI_INFO_NULL, 0, &made)
                  : MPI_Dist_graph_create(comm, 1, &rank, &degree, to, MPI_UNWEIGHTED,
                                          MPI_INFO_NULL, 0, &made);
      if (!error) MPI_Comm_free(&made);
      int everywhere = error ? FAILED : SUCCEEDED;
      going = MPIX_Comm_agree(comm, &everywhere) == MPI_SUCCESS && everywhere == SUCCEEDED;
      splits += everywhere == 0;
    }
    MPIX_Comm_shrink(comm, &made);
    MPI_Comm_free(&comm);
    comm = made;
  }
  if (rank == 0)
    printf("RESULT name=graph_split ok=%d deaths=%d calls_with_both_results=%d\n", splits == 0,
           deaths, splits);
  MPI_Finalize();
  return splits != 0;
}
