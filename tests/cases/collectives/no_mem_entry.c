// Rank 1 has hardly any memory when it enters a collective call, and then waits for rank 0 instead.
// The call must end at the other ranks. The second argument "control" leaves it its memory.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <unistd.h>

static void too_long(int signal_number) {
  static const char line[] = "RESULT name=no_mem_entry ok=0 a call has not returned in 10 s\n";
  write(1, line, sizeof line - 1);
  _exit(1);
}

// Leaves only a few small blocks, which are enough to report an error.
static void** use_up_memory(void) {
  void** last = NULL;
  void* volatile crumbs[12];
  for (int i = 0; i < 12; ++i) crumbs[i] = malloc(24 + i / 3 * 16);
  setrlimit(RLIMIT_DATA, &(struct rlimit){1, RLIM_INFINITY});
  for (size_t bytes = 4096; bytes >= sizeof last; bytes -= sizeof last) {
    for (void** block; (block = malloc(bytes)) != NULL; last = block) *block = last;
  }
  for (int i = 0; i < 12; ++i) free(crumbs[i]);
  return last;
}

int main(int argc, char** argv) {
  int rank, value = 1, error;
  MPI_Comm comm, copy;
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_dup(MPI_COMM_WORLD, &comm);
  MPI_Send(NULL, 0, MPI_INT, -7, 0, comm);  // a first error, which takes memory of its own
  MPI_Barrier(MPI_COMM_WORLD);
  signal(SIGALRM, too_long);
  alarm(10);
  void** volatile ballast = rank == 1 && argc < 3 ? use_up_memory() : NULL;
  if (!strcmp(argv[1], "allreduce")) {
    error = MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_INT, MPI_SUM, comm);
  } else if (!strcmp(argv[1], "dup")) {
    error = MPI_Comm_dup(comm, &copy);
  } else if (!strcmp(argv[1], "agree")) {
    error = MPIX_Comm_agree(comm, &value);
  } else {
    error = MPI_Win_create_dynamic(MPI_INFO_NULL, comm, &win);
  }
  setrlimit(RLIMIT_DATA, &(struct rlimit){RLIM_INFINITY, RLIM_INFINITY});
  if (rank == 1) MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (rank == 0) MPI_Send(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
  printf("RESULT name=no_mem_entry ok=%d rank=%d\n", (error == MPI_SUCCESS) == (argc > 2), rank);
  MPI_Finalize();
}
