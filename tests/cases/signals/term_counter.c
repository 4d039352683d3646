// Waits for a second SIGTERM until LISTEN_MS after the first, and notes how many came.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
#ifndef LISTEN_MS
#define LISTEN_MS 8000
#endif
static volatile sig_atomic_t terms;
static void count(int signal) {
  (void)signal;
  ++terms;
}
int main(void) {
  MPI_Init(NULL, NULL);
  signal(SIGTERM, count);
  MPI_Barrier(MPI_COMM_WORLD);
  fclose(fopen("running", "w"));
  for (int i = 0; i < 500 && !terms; ++i) usleep(10000);
  for (int i = 0; i < LISTEN_MS / 10 && terms < 2; ++i) usleep(10000);
  FILE* out = fopen("terms", "a");
  fprintf(out, "%d\n", terms);
  fclose(out);
  MPI_Finalize();
}
