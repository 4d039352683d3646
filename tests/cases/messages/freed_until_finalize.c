// MPI_Finalize must fill freed receives, from a late sender, and must not wait for unmatched ones.
// The messages are short and long, and sent in standard and buffered mode, to named and wildcard
// receives. The last rank waits as a spare with "spare", and dies with "death".
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
enum { kKinds = 8, kUnmatched = 100, kLong = 4 << 20 };
static char data[kKinds][kLong];
static int size_of(int kind) { return kind & 1 ? kLong : 1; }
int main(int argc, char** argv) {
  int rank, wrong = 0, never;
  MPI_Comm world = MPI_COMM_WORLD, taken;
  MPI_Request request;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(world, &rank);
  MPI_Comm_set_errhandler(world, MPI_ERRORS_RETURN);
  MPI_Buffer_attach(MPI_BUFFER_AUTOMATIC, 0);
  for (int kind = 0; rank < 2 && kind < kKinds + kUnmatched; ++kind) {
    const int source = kind & 2 ? MPI_ANY_SOURCE : !rank;
    if (kind >= kKinds) {
      MPI_Irecv(&never, 1, MPI_INT, source, kind, world, &request);
    } else if (rank == 1) {
      MPI_Irecv(data[kind], size_of(kind), MPI_CHAR, source, kind, world, &request);
    } else {
      if (kind == 0) usleep(300000);
      memset(data[kind], 1 + kind, kLong);
      (kind & 4 ? MPI_Ibsend : MPI_Isend)(data[kind], size_of(kind), MPI_CHAR, 1, kind, world,
                                          &request);
    }
    MPI_Request_free(&request);
  }
  if (rank == 2 && !strcmp(argv[1], "spare")) MPIX_Comm_spare(world, &taken);
  if (rank == 2 && !strcmp(argv[1], "death")) sleep(1), raise(SIGKILL);
  MPIX_Comm_ack_failed(world, 1, &never);
  MPI_Finalize();
  for (int kind = 0; kind < kKinds; ++kind) wrong += data[kind][size_of(kind) - 1] != 1 + kind;
  if (rank == 1) printf("RESULT name=freed_until_finalize ok=%d wrong=%d\n", !wrong, wrong);
}
