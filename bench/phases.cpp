// Starts, creates a window, writes to a distant rank, idles and ends. scale.py times each phase.
#include <mpi.h>
#include <unistd.h>

#include <cstdio>

namespace {

constexpr int kWindowBytes = 4096;
constexpr unsigned kIdleSeconds = 10;

void announce(int rank, const char* phase) {
  if (rank != 0) return;
  std::printf("phase %s\n", phase);
  std::fflush(stdout);
}

}  // namespace

int main(int argc, char** argv) {
  int rank = 0;
  int size = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Barrier(MPI_COMM_WORLD);
  announce(rank, "start");

  int* own = nullptr;
  MPI_Win win;
  MPI_Win_allocate(kWindowBytes, sizeof(int), MPI_INFO_NULL, MPI_COMM_WORLD, &own, &win);
  MPI_Barrier(MPI_COMM_WORLD);
  announce(rank, "window");

  const int target = (rank + size / 2) % size;
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, win);
  MPI_Put(&target, 1, MPI_INT, target, 0, 1, MPI_INT, win);
  MPI_Win_unlock(target, win);
  MPI_Barrier(MPI_COMM_WORLD);
  announce(rank, "epoch");

  sleep(1);  // engines poll for a moment after their last work
  announce(rank, "settle");
  sleep(kIdleSeconds);
  announce(rank, "idle");
  sleep(1);  // so that the caller's reading ends before the work starts again
  MPI_Barrier(MPI_COMM_WORLD);
  announce(rank, "wake");

  MPI_Win_lock(MPI_LOCK_SHARED, rank, 0, win);
  const bool right = *own == rank;
  MPI_Win_unlock(rank, win);
  MPI_Win_free(&win);
  MPI_Finalize();
  return right ? 0 : 1;
}
