// A model with no error handler. It runs for as many seconds as its argument says, and then for as
// long as the file $HOLD exists. Each rank notes its process in the file pid.RANK.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  char name[32];
  snprintf(name, sizeof name, "pid.%d", rank);
  FILE* note = fopen(name, "w");
  if (note == NULL) return 1;
  fprintf(note, "%d\n", getpid());
  fclose(note);

  int ranks = 1;
  MPI_Allreduce(MPI_IN_PLACE, &ranks, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  if (rank == 0) printf("running on %d\n", ranks);
  fflush(stdout);
  if (argc > 1) usleep((useconds_t)(strtod(argv[1], NULL) * 1e6));
  const char* hold = getenv("HOLD");
  while (hold != NULL && access(hold, F_OK) == 0) usleep(10000);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) puts("finished");
  return MPI_Finalize();
}
