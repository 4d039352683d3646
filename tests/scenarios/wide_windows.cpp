// Every rank has a window of `mib=`, and writes strips all across that of a far rank. Only the
// strips are touched, so the windows may add up to more than the host's memory. Every `every=`th
// rank then holds its lock, with the last strip rewritten but not saved, until it is killed.
#include <numeric>

#include "scenario.hpp"

using namespace test;

namespace {

constexpr int kStrips = 8;
constexpr int kStrip = 512;  // cells
constexpr int kUnsaved = kStrips;
constexpr MPI_Aint kStripBytes = kStrip * kCell;

std::vector<Cell> strip_of(int origin, int number) {
  std::vector<Cell> cells(kStrip);
  std::iota(cells.begin(), cells.end(), (Cell{origin} << 32) + Cell{number} * kStrip);
  return cells;
}

struct Strips {
  // The last strip ends with the window.
  MPI_Aint offset(int place) const {
    return (window.bytes - kStripBytes) * place / (kStrips - 1) / kCell * kCell;
  }

  void put(int place, const std::vector<Cell>& cells) const {
    CHECK_MPI(MPI_Put(cells.data(), kStrip, MPI_INT64_T, target, offset(place), kStrip, MPI_INT64_T,
                      window.win));
    CHECK_MPI(MPI_Win_flush_local(target, window.win));
  }

  void verify(bool rewritten) const {
    for (int place = 0; place < kStrips; ++place) {
      std::vector<Cell> cells(kStrip);
      CHECK_MPI(MPI_Get(cells.data(), kStrip, MPI_INT64_T, far, offset(place), kStrip, MPI_INT64_T,
                        window.win));
      CHECK_MPI(window.flush(far));
      CHECK(cells == strip_of(target, rewritten && place == kStrips - 1 ? kUnsaved : place));
    }
  }

  Window window{static_cast<MPI_Aint>(number("mib", 256)) << 20, "untouched"};
  const int shift = ranks / 2 + 1;
  const int target = (me + shift) % ranks;
  const int far = (target + shift) % ranks;  // is read, so that the bytes come from a third rank
};

void check_a_long_sum(MPI_Comm comm, Cell members, Cell sum_of_ranks) {
  std::vector<Cell> cells = strip_of(me, 0);
  CHECK_MPI(MPI_Allreduce(MPI_IN_PLACE, cells.data(), kStrip, MPI_INT64_T, MPI_SUM, comm));
  for (Cell i = 0; i < kStrip; ++i) CHECK(cells[i] == (sum_of_ranks << 32) + members * i);
}

}  // namespace

CASE(wide_windows) {
  const Strips strips;
  const Window& window = strips.window;
  const int every = static_cast<int>(number("every", 64));
  const auto doomed = [&](int rank) { return rank % every == every - 1; };

  window.hold(strips.target);
  for (int place = 0; place < kStrips; ++place) strips.put(place, strip_of(me, place));
  CHECK_MPI(window.unlock(strips.target));
  check_a_long_sum(MPI_COMM_WORLD, ranks, Cell{ranks} * (ranks - 1) / 2);
  if (doomed(me)) {
    window.hold(strips.target);
    strips.put(kStrips - 1, strip_of(me, kUnsaved));
  }
  announce_ready();
  if (doomed(me)) sleep_for(300);
  CHECK_MSG(!doomed(me), "the holder was never struck");

  const int far = strips.far;
  std::vector<Report> reports;
  const double began = now();
  CHECK_MPI(window.lock(far));
  const int result = window.try_reports(far, &reports);
  const double waited = now() - began;
  // A rank that is doomed may still serve until it is struck.
  if (!doomed(far)) {
    CHECK_MPI(result);
    CHECK(reports.size() == (doomed(strips.target) ? 1U : 0U));
    for (const Report& report : reports) {
      const Ranges expected{{strips.offset(kStrips - 1), kStripBytes, 0}};
      CHECK_MSG(report.origin == strips.target && report.ranges == expected, "rank %d: %s",
                report.origin, describe(report.ranges).c_str());
    }
    strips.verify(!reports.empty());
  }
  CHECK(window.unlock(far) == MPI_SUCCESS || doomed(far));

  const Survivors survivors;
  Cell sum_of_ranks = 0;
  for (int rank = 0; rank < ranks; ++rank) sum_of_ranks += doomed(rank) ? 0 : rank;
  check_a_long_sum(survivors.comm, survivors.size, sum_of_ranks);
  const double all_reports = survivors.reduce(static_cast<double>(reports.size()), MPI_SUM);
  const double longest = survivors.reduce(waited, MPI_MAX);
  if (survivors.rank != 0) return;
  verdict("wide_windows", longest < kBound,
          {{"lost", ranks - survivors.size}, {"reports", all_reports}, {"longest_s", longest}});
}
