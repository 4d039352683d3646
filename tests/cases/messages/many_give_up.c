// Every rank but 0 has an error and finalizes. Rank 0's MPIX_Comm_shrink, or with "wait" its
// MPI_Win_wait, must end in about 3 s (6 s are allowed). With "control" only rank 1 gives up.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>

int main(int argc, char** argv) {
  const int waits = argc > 1 && !strcmp(argv[1], "wait"), first = 0;
  const int control = !strcmp(argv[argc - 1], "control");
  int rank, *base;
  MPI_Comm comm = MPI_COMM_WORLD, smaller;
  MPI_Group all, peers;
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
  MPI_Comm_rank(comm, &rank);
  MPI_Comm_group(comm, &all);
  (rank == 0 ? MPI_Group_excl : MPI_Group_incl)(all, 1, &first, &peers);
  MPI_Win_allocate(sizeof *base, 1, MPI_INFO_NULL, comm, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  const double start = MPI_Wtime();
  if (control ? rank == 1 : rank > 0)
    MPI_Send(NULL, 0, MPI_INT, -77, 0, comm);
  else if (!waits)
    MPIX_Comm_shrink(comm, &smaller);
  else if (rank == 0)
    MPI_Win_post(peers, 0, win), MPI_Win_wait(win);
  else
    MPI_Win_start(peers, 0, win), MPI_Win_complete(win);
  const double took = MPI_Wtime() - start;
  if (rank == 0) printf("RESULT name=many_give_up ok=%d seconds=%.1f\n", took < 6, took);
  MPI_Finalize();
}
