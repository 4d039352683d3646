/* A job is suspended with Ctrl-Z, and then its terminal goes away. Run by suspended_orphan.sh:
 * mpiexec -n 3 --machines 3. The ranks need 4 s, and each then leaves a file named done.RANK.
 * The job must go on or end. It must not stay stopped for ever, holding its memory and ports. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

static void note(const char* kind, int rank) {
  char name[32];
  snprintf(name, sizeof name, "%s.%d", kind, rank);
  FILE* file = fopen(name, "w");
  fprintf(file, "%d\n", (int)getpid());
  fclose(file);
}

int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  note("pid", rank);
  for (int step = 0; step < 40; step++) {
    MPI_Barrier(MPI_COMM_WORLD);
    usleep(100000);
  }
  MPI_Finalize();
  note("done", rank);
  return 0;
}
