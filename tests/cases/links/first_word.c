// first_word FROM TO: once the file "go" is there, one rank sends the job's first message.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank, from = atoi(argv[1]), to = atoi(argv[2]);
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  puts("ready"), fflush(stdout);
  while (access("go", F_OK)) usleep(10000);
  if (rank == from) MPI_Ssend(&from, 1, MPI_INT, to, 0, MPI_COMM_WORLD);
  if (rank == to) MPI_Recv(&to, 1, MPI_INT, from, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  pause();  // the script ends the job
}
