// One rank gives one MPI_Allreduce a count of zero. That may fail or hang, but the correct calls
// that follow must not succeed with wrong sums.
#include <mpi-ext.h>
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static MPI_Comm comm;

static void* end_any_hang(void* unused) { return sleep(2), MPIX_Comm_revoke(comm), NULL; }

int main(int argc, char** argv) {
  const int barriers =
      argc > 1 && strcmp(argv[1], "control") == 0 ? 0 : 20;  // enough for shared memory to be used
  int provided, rank, size, wrong = 0;
  pthread_t timer;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &provided);
  MPI_Comm_dup(MPI_COMM_WORLD, &comm);
  MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
  MPI_Comm_rank(comm, &rank);
  MPI_Comm_size(comm, &size);
  for (int i = 0; i < barriers; ++i) MPI_Barrier(comm);
  pthread_create(&timer, NULL, end_any_hang, NULL);
  for (int step = 0, sum; step < 100; ++step) {
    const int error =
        MPI_Allreduce(&step, &sum, step == 0 && rank == 1 ? 0 : 1, MPI_INT, MPI_SUM, comm);
    wrong += step > 0 && error == MPI_SUCCESS && sum != step * size;
  }
  pthread_join(timer, NULL);
  MPI_Allreduce(MPI_IN_PLACE, &wrong, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  if (rank == 0) printf("RESULT name=board_slip ok=%d wrong_sums=%d\n", wrong == 0, wrong);
  MPI_Finalize();
  return wrong != 0;
}
