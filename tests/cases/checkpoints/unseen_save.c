// Ranks 0 and 1 save a checkpoint whose second copies go to the machines of ranks 2 and 3.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_Comm group;
  MPI_Win win;
  long* cell;
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_split(MPI_COMM_WORLD, rank / 2, rank, &group);
  MPI_Win_allocate(8, 1, MPI_INFO_NULL, group, &cell, &win);
  MPIX_Win_checkpoint(win, rank < 2 ? "a" : "b", 0);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) fclose(fopen("ready", "w"));
  while (access("go", F_OK)) usleep(5000);
  double start = MPI_Wtime();
  if (argc > 1)
    MPI_Barrier(MPI_COMM_WORLD);
  else if (rank < 2)
    MPIX_Win_checkpoint(win, "a", 1);
  if (rank == 0) printf("rank 0 waited %.1f s\n", MPI_Wtime() - start);
  while (access("end", F_OK)) usleep(5000);
  MPI_Win_free(&win);
  return MPI_Finalize();
}
