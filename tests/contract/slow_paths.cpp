// Paths that are slow, and not cut.
#include <algorithm>
#include <random>

#include "stage.hpp"

using namespace test;

// It takes longer than a stuck pair is given, and each frame longer than a stuck connection is.
CASE(long_transfer_on_a_slow_path_is_no_fault) {
  constexpr int kCells = 64 * 1024;
  StagedWindow window(kCells * kCell);
  const bool gets = option("operation", "put") == "get";
  std::vector<Cell> cells(kCells);
  std::ranges::generate(cells, std::mt19937_64());  // which no link can compress
  cells.back() = 7;
  if (me == holder) {
    cue("throttle");
    const double began = await("throttled");
    CHECK_MPI(window.lock(kTarget));
    CHECK_MPI((gets ? MPI_Get(cells.data(), kCells, MPI_INT64_T, kTarget, 0, kCells, MPI_INT64_T,
                              window.win)
                    : MPI_Put(cells.data(), kCells, MPI_INT64_T, kTarget, 0, kCells, MPI_INT64_T,
                              window.win)));
    CHECK_MPI(window.unlock(kTarget));
    CHECK(now() - began > 10);
    CHECK_EQ(cells.back(), gets ? 0 : 7);
    wake(me, "isolate");
  } else if (me == kTarget && !gets) {
    await("woken");
    CHECK_EQ(window.peek(kCells - 1), 7);
  }
}
