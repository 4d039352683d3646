/* Catches SIGTERM, and then takes 3 s to save. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
static volatile sig_atomic_t warned;
static void warn(int signal) { warned = 1; }
int main(void) {
  MPI_Init(0, 0);
  signal(SIGTERM, warn);
  MPI_Barrier(MPI_COMM_WORLD);
  fclose(fopen("running", "w"));
  while (!warned) usleep(10000);
  for (int i = 0; i < 30; i++) usleep(100000);
  MPI_Barrier(MPI_COMM_WORLD);
  FILE* file = fopen("saved", "a");
  fputs("saved\n", file), fclose(file);
  MPI_Finalize();
}
