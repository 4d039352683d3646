/* A model that, on SIGTERM, finishes its step (an allreduce) and takes 3 s to write a restart file.
 * Run by wall_time.sh. mpiexec -n 4 --machines 2 wall_time DIR */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static volatile sig_atomic_t told;
static void on_term(int number) { told = number; }

static void mark(const char* dir, const char* what, int rank, long value) {
  char path[4096];
  snprintf(path, sizeof path, "%s/%s.%d", dir, what, rank);
  FILE* file = fopen(path, "w");
  fprintf(file, "%ld\n", value);
  fclose(file);
}

int main(int argc, char** argv) {
  int rank, stop = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  signal(SIGTERM, on_term);
  mark(argv[1], "ready", rank, getpid());
  for (int step = 0; !stop && step < 2000; step++) {
    usleep(10000);
    int mine = told != 0;
    MPI_Allreduce(&mine, &stop, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  }
  for (int ms = 0; stop && ms < 3000; ms += 100)
    mark(argv[1], "wrote_ms", rank, ms), usleep(100000);
  MPI_Barrier(MPI_COMM_WORLD);
  if (stop) mark(argv[1], "restart", rank, 1);
  return MPI_Finalize();
}
