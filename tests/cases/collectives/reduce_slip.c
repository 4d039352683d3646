// One rank gives one MPI_Reduce 64 KiB more than the others' 4 MiB. That may fail or hang, but the
// correct small allreduces that follow must not succeed with wrong sums. In the control it gives 64
// KiB less.
#include <mpi-ext.h>
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { kPiece = 1 << 20, kExtra = 1 << 14 };
static int in[kPiece + kExtra], out[kPiece + kExtra];
static MPI_Comm comm;

static void* end_any_hang(void* unused) { return sleep(3), MPIX_Comm_revoke(comm), NULL; }

int main(int argc, char** argv) {
  const int mistaken = kPiece + (strcmp(argv[argc - 1], "control") == 0 ? -kExtra : kExtra);
  int provided, rank, size, sum, wrong = 0;
  pthread_t timer;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &provided);
  MPI_Comm_dup(MPI_COMM_WORLD, &comm);
  MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
  MPI_Comm_rank(comm, &rank);
  MPI_Comm_size(comm, &size);
  for (int i = 0; i < 20; ++i) MPI_Barrier(comm);  // enough for shared memory to be used
  pthread_create(&timer, NULL, end_any_hang, NULL);
  MPI_Reduce(in, out, rank == 1 ? mistaken : kPiece, MPI_INT, MPI_SUM, 0, comm);
  for (int step = 1; step < 20; ++step) {
    wrong +=
        MPI_Allreduce(&step, &sum, 1, MPI_INT, MPI_SUM, comm) == MPI_SUCCESS && sum != step * size;
  }
  pthread_join(timer, NULL);
  MPI_Allreduce(MPI_IN_PLACE, &wrong, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  if (rank == 0) printf("RESULT name=reduce_slip ok=%d wrong_sums=%d\n", !wrong, wrong);
  MPI_Finalize();
  return wrong != 0;
}
