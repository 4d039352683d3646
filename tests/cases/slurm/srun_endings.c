// For srun_direct.sh. Checks that each rank is Slurm's task of that number, and then does as its
// argument says.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static volatile sig_atomic_t signals;
static void count(int unused) { ++signals; }

static void await_signal(int rank) {
  signal(SIGUSR1, count);
  signal(SIGINT, count);
  signal(SIGTERM, count);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0 && system("echo $SLURM_JOB_ID > id && mv id running") != 0) exit(2);
  while (signals == 0) usleep(1000);
  for (int i = 0; i < 30; ++i) usleep(10000), MPI_Barrier(MPI_COMM_WORLD);
  printf("signals %d\n", signals);
}

int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank != atoi(getenv("SLURM_PROCID"))) return 2;
  MPI_Barrier(MPI_COMM_WORLD);
  if (strcmp(argv[1], "signal") == 0) await_signal(rank);
  if (strcmp(argv[1], "tool") == 0 && system("./model plain") != 0) return 2;
  if (strcmp(argv[1], "abort") == 0 && rank == 1) MPI_Abort(MPI_COMM_WORLD, 7);
  if (strcmp(argv[1], "crash") == 0 && rank == 1) raise(SIGKILL);
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
  puts("finished");
  return strcmp(argv[1], "status") == 0 && rank == 1 ? 7 : 0;
}
