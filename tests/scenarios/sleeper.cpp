// The last rank writes to rank 0 without a break until it is paused, alone or with its machine,
// and woken after more than 5 s. Rank 1 waits for its lock, and rank 0 writes to its window.
#include "scenario.hpp"

using namespace test;

namespace {

constexpr int kCells = 32768;
constexpr int kBeat = kCells;  // the holder's wall clock, in microseconds
constexpr Cell kStale = 666;
constexpr Cell kFresh = 2;

int put_all(const Window& window, const std::vector<Cell>& values) {
  return MPI_Put(values.data(), kCells, MPI_INT64_T, 0, 0, kCells, MPI_INT64_T, window.win);
}

void write_until_told(Window& window) {
  const std::vector<Cell> stale(kCells, kStale);
  const double end = now() + number("patience", 300);
  int error = MPI_SUCCESS;
  for (int round = 1; error == MPI_SUCCESS && now() < end; ++round) {
    window.put(0, kBeat, static_cast<Cell>(wall_clock() * 1e6));
    error = error_class_of(put_all(window, stale));
    if (round % 4 != 0) continue;
    error = window.flush(0);
    announce_work();
  }
  CHECK_CLASS(error, MPIX_ERR_LOCK_LOST);
  CHECK_CLASS(put_all(window, stale), MPIX_ERR_LOCK_LOST);
  CHECK_CLASS(window.unlock(0), MPIX_ERR_LOCK_LOST);
  for (const int rank : {0, 1}) CHECK_MPI(MPI_Send(nullptr, 0, MPI_BYTE, rank, 0, MPI_COMM_WORLD));
}

// Returns how long after the holder's last sign of life the lock passed on, and the stale cells.
std::pair<double, double> overwrite_and_watch(Window& window, int holder) {
  CHECK_MPI(window.lock(0));
  const auto reports = window.reports(0);
  const double granted = wall_clock();
  CHECK(reports.size() == 1 && reports[0].origin == holder);
  const double waited = granted - static_cast<double>(window.read(0, kBeat)) / 1e6;
  std::vector<Cell> cells(kCells, kFresh);
  CHECK_MPI(put_all(window, cells));
  CHECK_MPI(window.unlock(0));
  CHECK_MPI(MPI_Recv(nullptr, 0, MPI_BYTE, holder, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE));
  sleep_for(0.5);
  CHECK_MPI(window.epoch(0, [&] {
    MPI_Get(cells.data(), kCells, MPI_INT64_T, 0, 0, kCells, MPI_INT64_T, window.win);
  }));
  return {waited, kCells - std::ranges::count(cells, kFresh)};
}

// Returns how many additions were saved, and how many failed and so may have been applied.
std::pair<double, double> add_to_the_holder(Window& window, int holder) {
  double saved = 0;
  double doubtful = 0;
  for (int woke = 0; woke == 0; sleep_for(0.005)) {
    ++(window.epoch(holder, [&] { window.add(holder, 0, 1); }) == MPI_SUCCESS ? saved : doubtful);
    announce_work();
    CHECK_MPI(MPI_Iprobe(holder, 0, MPI_COMM_WORLD, &woke, MPI_STATUS_IGNORE));
  }
  CHECK_MPI(MPI_Recv(nullptr, 0, MPI_BYTE, holder, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE));
  return {saved, doubtful};
}

}  // namespace

CASE(sleeper) {
  Window window((kCells + 1) * kCell);
  const int holder = ranks - 1;
  if (me == holder) window.hold(0);
  announce_ready();
  std::pair<double, double> watched;
  std::pair<double, double> added;
  if (me == holder) write_until_told(window);
  if (me == 1) watched = overwrite_and_watch(window, holder);
  if (me == 0) added = add_to_the_holder(window, holder);

  const Survivors all;
  const double waited = all.reduce(watched.first, MPI_SUM);
  const double stale = all.reduce(watched.second, MPI_SUM);
  const double found = all.reduce(me == holder ? static_cast<double>(window.peek(0)) : 0, MPI_SUM);
  if (me != 0) return;
  const auto [saved, doubtful] = added;
  const bool intact = saved > 0 && found >= saved && found <= saved + doubtful;
  verdict("sleeper", all.size == ranks && stale == 0 && intact && waited < kBound,
          {{"reclaimed_s", waited}, {"stale_cells", stale}, {"saved", saved}, {"found", found}});
}
