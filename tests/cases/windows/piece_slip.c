// One rank gives one MPI_Allreduce 8 MiB where the other gives 4 MiB. That may fail or hang, but
// the correct calls that follow must not succeed with wrong sums. In the control the counts differ
// by 1 MiB.
#include <mpi-ext.h>
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { kPiece = 1 << 20 };
static int in[2 * kPiece], out[2 * kPiece];
static MPI_Comm comm;

static void* end_any_hang(void* unused) { return sleep(3), MPIX_Comm_revoke(comm), NULL; }

int main(int argc, char** argv) {
  const int mistaken = argc > 1 && strcmp(argv[1], "control") == 0 ? kPiece * 3 / 4 : 2 * kPiece;
  int provided, rank, size, counts[2] = {0, 0};
  pthread_t timer;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &provided);
  MPI_Comm_dup(MPI_COMM_WORLD, &comm);
  MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
  MPI_Comm_rank(comm, &rank);
  MPI_Comm_size(comm, &size);
  for (int i = 0; i < 20; ++i) MPI_Barrier(comm);  // enough for shared memory to be used
  pthread_create(&timer, NULL, end_any_hang, NULL);
  for (int step = 0; step < 20; ++step) {
    for (int i = 0; i < 2 * kPiece; ++i) in[i] = step;
    const int error =
        MPI_Allreduce(in, out, step == 0 && rank == 1 ? mistaken : kPiece, MPI_INT, MPI_SUM, comm);
    counts[0] += step > 0 && error == MPI_SUCCESS && out[0] != step * size;
    counts[1] += step == 0 && error != MPI_SUCCESS;
  }
  pthread_join(timer, NULL);
  MPI_Allreduce(MPI_IN_PLACE, counts, 2, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  if (rank == 0)
    printf("RESULT name=piece_slip ok=%d wrong_sums=%d ranks_told_of_the_mistake=%d\n", !counts[0],
           counts[0], counts[1]);
  MPI_Finalize();
  return counts[0] != 0;
}
