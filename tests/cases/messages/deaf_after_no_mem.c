// Rank 0 has used up its ulimit -v when short messages arrive during an MPI_Allreduce. The call may
// fail, but must end at every rank; and once the memory is free again, a barrier on another
// communicator must end too.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <unistd.h>

static void too_long(int signal_number) {
  static const char line[] = "RESULT name=deaf_after_no_mem ok=0 a call has not returned in 15 s\n";
  write(1, line, sizeof line - 1);
  _exit(1);
}

int main(int argc, char** argv) {
  const int control = argc > 1 && strcmp(argv[1], "control") == 0;
  static char message[16000];
  static void* ballast[1 << 16];
  int rank, class, value = 1, blocks = 0;
  long pages;
  MPI_Comm other;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_dup(MPI_COMM_WORLD, &other);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  signal(SIGALRM, too_long);
  alarm(15);
  if (rank == 0 && !control) {
    fscanf(fopen("/proc/self/statm", "r"), "%ld", &pages);
    const rlim_t limit = pages * getpagesize() + (64 << 20);
    setrlimit(RLIMIT_AS, &(struct rlimit){limit, limit});
    while ((ballast[blocks] = malloc(65536)) != NULL) ++blocks;
    free(ballast[--blocks]);
  }
  if (rank == 1) usleep(300000);
  for (int i = 0; i < 50 && rank == 1; ++i)
    MPI_Send(message, sizeof message, MPI_BYTE, 0, 0, other);
  MPI_Error_class(MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD), &class);
  while (blocks > 0) free(ballast[--blocks]);
  printf("rank %d: the reduction gave class %d\n", rank, class);
  fflush(stdout);
  MPI_Barrier(other);
  if (rank == 0) printf("RESULT name=deaf_after_no_mem ok=1\n");
  MPI_Finalize();
}
