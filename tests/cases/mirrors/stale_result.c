// In each round, rank 0 drops the queue, makes it anew and records the round as the result.
// After a barrier, every rank reads that result. With "control", each round has a name of its own.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>

int main(int argc, char** argv) {
  int rank, ends = 0, stale = 0;
  long round = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const double end = MPI_Wtime() + (argc > 1 ? 20 : 90);
  for (char name[32] = "q"; !ends;) {
    long result = 0;
    int is_done;
    round++;
    if (rank == 0) MPIX_Checkpoint_drop(name);
    if (argc > 1) sprintf(name, "q%ld", round);
    for (MPI_Count task; rank == 0 && (MPIX_Queue_take(MPI_COMM_SELF, name, 1, sizeof round, &task),
                                       task != MPIX_TASK_NONE);) {
      if (task >= 0) MPIX_Queue_done(MPI_COMM_SELF, name, task, &round);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    MPIX_Queue_result(name, 0, &result, &is_done);
    stale = !is_done || result != round;
    if (stale) printf("rank %d read %ld in round %ld\n", rank, result, round);
    ends = stale || MPI_Wtime() > end;
    MPI_Allreduce(MPI_IN_PLACE, &ends, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  }
  if (rank == 0) printf("%ld rounds\n", round);
  MPI_Finalize();
}
