// Rank 0 takes and records the tasks. The other ranks compute them, and save under the task's name.
// The queue is dropped between two rounds with other inputs. With "control", rank 0 saves too.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>

int main(int argc, char** argv) {
  int rank, bytes;
  long state;
  MPI_Comm savers;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_split(MPI_COMM_WORLD, rank > 0 || argc > 1 ? 0 : MPI_UNDEFINED, 0, &savers);
  MPIX_State_protect("state", &state, 1, MPI_LONG);
  for (int round = 1; round <= 2; round++) {
    for (MPI_Count task, tasks, step;;) {
      if (rank == 0) MPIX_Queue_take(MPI_COMM_SELF, "q", 2, sizeof state, &task);
      MPI_Bcast(&task, 1, MPI_COUNT, 0, MPI_COMM_WORLD);
      if (task == MPIX_TASK_NONE) break;
      if (task == MPIX_TASK_LAST) continue;
      if (savers != MPI_COMM_NULL) {
        char name[32];
        MPIX_Queue_info("q", &tasks, &bytes);  // so these ranks have made a call on the queue
        sprintf(name, "q/%lld", (long long)task);
        MPIX_State_restore(savers, name, &step);
        if (step < 0) state = round * 100 + task, step = 0;
        while (step < 3) MPIX_State_save(savers, name, ++step);
      }
      MPI_Bcast(&state, 1, MPI_LONG, 1, MPI_COMM_WORLD);
      if (rank == 0) MPIX_Queue_done(MPI_COMM_SELF, "q", task, &state), printf("%ld ", state);
    }
    if (rank == 0) MPIX_Checkpoint_drop("q");
    MPI_Barrier(MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
