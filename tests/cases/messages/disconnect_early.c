// MPI_Comm_disconnect must wait for pending communication, so a freed send's buffer can be reused.
// "receive": the same for a freed receive. "finalize": MPI_Finalize in its place. "control":
// MPI_Wait.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
enum { N = 8 << 20 };
int main(int argc, char** argv) {
  const char* mode = argc > 1 ? argv[1] : "";
  const int finalize = !strcmp(mode, "finalize"), receive = finalize || !strcmp(mode, "receive");
  int rank, wrong = 0, *a = calloc(N, sizeof *a);
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm comm;
  MPI_Comm_dup(MPI_COMM_WORLD, &comm);
  MPI_Request request;
  if (!strcmp(mode, "unmatched")) {  // these must not keep MPI_Finalize from ending
    for (int source = -1; source < 2; ++source) {
      MPI_Irecv(a, 1, MPI_INT, source < 0 ? MPI_ANY_SOURCE : source, 1, MPI_COMM_WORLD, &request);
      MPI_Request_free(&request);
    }
  }
  if (rank == 0) {
    for (int i = 0; i < N; ++i) a[i] = i;
    MPI_Isend(a, N, MPI_INT, 1, 0, comm, &request);
    strcmp(mode, "control") ? MPI_Request_free(&request) : MPI_Wait(&request, MPI_STATUS_IGNORE);
  } else if (receive) {
    MPI_Irecv(a, N, MPI_INT, 0, 0, comm, &request);
    MPI_Request_free(&request);
  } else {
    usleep(200000);
    MPI_Recv(a, N, MPI_INT, 0, 0, comm, MPI_STATUS_IGNORE);
  }
  finalize ? MPI_Finalize() : MPI_Comm_disconnect(&comm);
  if (rank == 0) memset(a, 0, N * sizeof *a);
  for (int i = 0; rank == 1 && i < N; ++i) wrong += a[i] != i;
  if (rank == 1) printf("RESULT name=disconnect_early ok=%d wrong=%d\n", !wrong, wrong);
  if (!finalize) MPI_Finalize();
  return wrong != 0;
}
