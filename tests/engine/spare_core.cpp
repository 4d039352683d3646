// Ranks 0 and 1 share a machine, with a core each. They take turns to compute while the other uses
// a window on the second machine, and that one must come to have the engine on its core.
#include <sched.h>
#include <unistd.h>

#include "harness/check.h"

static bool has_engine() {
  cpu_set_t mine;
  cpu_set_t engines;
  CHECK(sched_getaffinity(0, sizeof mine, &mine) == 0 && CPU_COUNT(&mine) == 1);
  CHECK(sched_getaffinity(getppid(), sizeof engines, &engines) == 0);
  return CPU_EQUAL(&mine, &engines);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  int* own = nullptr;
  MPI_Win win;
  MPI_Win_allocate(sizeof *own, sizeof *own, MPI_INFO_NULL, MPI_COMM_WORLD, &own, &win);
  for (int turn = 0; turn < 4; ++turn) {
    int done = rank > 1;
    MPI_Request word = MPI_REQUEST_NULL;
    if (rank == turn % 2) {
      do {
        MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 2, 0, win);
        MPI_Put(&turn, 1, MPI_INT, 2, 0, 1, MPI_INT, win);
        MPI_Win_unlock(2, win);
      } while (!has_engine());
      MPI_Send(nullptr, 0, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD);
    } else if (!done) {
      MPI_Irecv(nullptr, 0, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD, &word);
      while (!done) {
        for (const double end = MPI_Wtime() + 0.05; MPI_Wtime() < end;) continue;
        MPI_Test(&word, &done, MPI_STATUS_IGNORE);
      }
    }
  }
  MPI_Win_free(&win);
  MPI_Finalize();
}
