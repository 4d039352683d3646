// Rank 0 has no memory for the messages that come on `other`, and its receive gives MPI_ERR_NO_MEM.
// It revokes `other`, as the guide's recipe does after any error. That must succeed, and free it of
// those messages. With "handler" an error handler revokes, as ULFM programs do. With "aside" it
// first revokes a third communicator. With "bare" it first takes the heap's last bytes.
// With "control" it has memory. Run with -n 2.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <unistd.h>

static void revoke_it(MPI_Comm* comm, int* error, ...) { MPIX_Comm_revoke(*comm); }

int main(int argc, char** argv) {
  const int control = strcmp(argv[argc - 1], "control") == 0;
  static char message[16000];
  static void* ballast[1 << 16];
  int rank, blocks = 0, ok = 1;
  long pages;
  MPI_Comm other, third;
  MPI_Init(&argc, &argv);
  alarm(15);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_dup(MPI_COMM_WORLD, &other), MPI_Comm_dup(MPI_COMM_WORLD, &third);
  if (argc > 1 && strcmp(argv[1], "handler") == 0) {
    MPI_Errhandler handler;
    MPI_Comm_create_errhandler(revoke_it, &handler), MPI_Comm_set_errhandler(other, handler);
  }
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 1) {
    usleep(300000);
    for (int i = 0; i < 50; ++i) MPI_Send(message, sizeof message, MPI_BYTE, 0, 0, other);
    MPI_Send(NULL, 0, MPI_BYTE, 0, 1, other);
    MPI_Send(NULL, 0, MPI_BYTE, 0, 2, MPI_COMM_WORLD);
  } else {
    if (!control) {
      fscanf(fopen("/proc/self/statm", "r"), "%ld", &pages);
      const rlim_t limit = pages * getpagesize() + (64 << 20);
      setrlimit(RLIMIT_AS, &(struct rlimit){limit, limit});
      while ((ballast[blocks] = malloc(65536)) != NULL) ++blocks;
      free(ballast[--blocks]);
    }
    int revoked = -1;
    const int received = MPI_Recv(NULL, 0, MPI_BYTE, 1, 1, other, MPI_STATUS_IGNORE);
    usleep(300000);
    if (strcmp(argv[argc - 1], "aside") == 0) ok = MPIX_Comm_revoke(third) == MPI_SUCCESS;
    for (int size = 1024; size > 0 && strcmp(argv[argc - 1], "bare") == 0; size -= 8)
      while ((ballast[blocks] = malloc(size)) != NULL) ++blocks;
    const int revoke = MPIX_Comm_revoke(other);
    usleep(300000);
    MPIX_Comm_is_revoked(other, &revoked);
    const int later = MPI_Recv(NULL, 0, MPI_BYTE, 1, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    while (blocks > 0) free(ballast[--blocks]);
    ok &= revoke == MPI_SUCCESS && revoked == 1 && later == MPI_SUCCESS;
    printf("RESULT name=revoke_no_mem ok=%d received=%d revoke=%d is_revoked=%d later=%d\n", ok,
           received, revoke, revoked, later);
  }
  MPI_Finalize();
  return !ok;
}
