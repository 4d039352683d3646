// Each step makes, uses and frees a partitioned send and receive, with the step as their tag. The
// heap must not grow with the steps. With "control" the tag stays the same.
#include <malloc.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>

enum { kWarmUp = 1000, kSteps = 30000 };

int main(int argc, char** argv) {
  const int control = strcmp(argv[argc - 1], "control") == 0;
  int sent = 0, received, before = 0;
  MPI_Request requests[2];
  MPI_Init(&argc, &argv);
  for (int step = 0; step < kWarmUp + kSteps; ++step) {
    const int tag = control ? 0 : step;
    if (step == kWarmUp) before = mallinfo().uordblks;
    MPI_Psend_init(&sent, 1, 1, MPI_INT, 0, tag, MPI_COMM_SELF, MPI_INFO_NULL, &requests[0]);
    MPI_Precv_init(&received, 1, 1, MPI_INT, 0, tag, MPI_COMM_SELF, MPI_INFO_NULL, &requests[1]);
    MPI_Startall(2, requests);
    MPI_Pready(0, requests[0]);
    MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
    MPI_Request_free(&requests[0]);
    MPI_Request_free(&requests[1]);
  }
  const int growth = (mallinfo().uordblks - before) / kSteps;
  printf("RESULT name=partitioned_tags ok=%d bytes_per_step=%d\n", growth < 8, growth);
  MPI_Finalize();
  return growth >= 8;
}
