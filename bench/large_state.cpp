// What saves of a large state cost when all of it changes: the pause, the time until they are safe,
// a restore, and the peak memory of one machine over its ranks' state. Every restore is checked.
// At the end, each rank puts as many bytes to the rank that is half the job away.
// Usage: mpiexec -n N --machines M large_state [MiB for each rank] [saves] [noise|smooth|FILE]
#include <mpi-ext.h>

#include <algorithm>
#include <cstdio>

#include "fields.hpp"

namespace {

template <class Action>
double milliseconds(Action action) {
  MPI_Barrier(MPI_COMM_WORLD);
  const double start = MPI_Wtime();
  action();
  MPI_Barrier(MPI_COMM_WORLD);
  return 1e3 * (MPI_Wtime() - start);
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int me = 0;
  int ranks = 0;
  int neighbours = 0;
  MPI_Comm machine = MPI_COMM_NULL;
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &machine);
  MPI_Comm_size(machine, &neighbours);
  const auto bytes = static_cast<MPI_Aint>((argc > 1 ? std::stod(argv[1]) : 64) * (1 << 20));
  const int saves = argc > 2 ? std::stoi(argv[2]) : 4;
  const Fields fields(argc > 3 ? argv[3] : "noise", me);
  std::vector<double> state(bytes / sizeof(double));
  MPI_Win win = MPI_WIN_NULL;
  MPI_Win_create(state.data(), bytes, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &win);
  for (int step = 0; step < saves; ++step) {
    fields.fill(state, step);
    MPI_Request request = MPI_REQUEST_NULL;
    const double pause = milliseconds([&] { MPIX_Win_icheckpoint(win, "state", step, &request); });
    const double rest = milliseconds([&] { MPI_Wait(&request, MPI_STATUS_IGNORE); });
    const double same = milliseconds([&] { MPIX_Win_checkpoint(win, "state", step); });
    std::ranges::fill(state, 1);
    MPI_Count found = -1;
    const double restore = milliseconds([&] { MPIX_Win_restore(win, "state", &found); });
    fields.check(state, step);
    if (me != 0) continue;
    std::printf(
        "save %d: pause %.0f ms, safe after %.0f, unchanged %.0f, restore %.0f; peak %.2f\n", step,
        pause, pause + rest, same, restore,
        1 + engine_peak_bytes() / static_cast<double>(neighbours * bytes));
  }
  const std::vector<double> sent = state;
  const double put = milliseconds([&] {
    const int opposite = (me + ranks / 2) % ranks;
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, opposite, 0, win);
    MPI_Put_c(sent.data(), bytes, MPI_BYTE, opposite, 0, bytes, MPI_BYTE, win);
    MPI_Win_unlock(opposite, win);
  });
  if (me == 0) std::printf("a put: %.0f ms\n", put);
  MPI_Win_free(&win);
  MPI_Finalize();
}
