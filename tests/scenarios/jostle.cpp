// For `seconds=`, and on while the file `while=` exists, ranks race to run short whole epochs on
// two targets. Signal handlers and brief stops from outside interrupt them. Each writer adds one to
// all of a target's cells, so any epoch must find them equal, and no two writers may find the same
// value.
#include <signal.h>
#include <sys/time.h>

#include <numeric>
#include <random>

#include "scenario.hpp"

using namespace test;

namespace {

constexpr int kParts = 3;

// Now and then long enough for the engine to fence a rank that is inside a gate.
void dawdle(int /*signal*/) {
  static unsigned calls = 0;
  const timespec length{0, ++calls % 64 == 0 ? 50000000 : 1000};
  nanosleep(&length, nullptr);
}

void start_dawdling() {
  signal(SIGALRM, dawdle);
  const itimerval often{{0, 2000}, {0, 2000}};
  setitimer(ITIMER_REAL, &often, nullptr);
}

struct Jostler {
  // Returns the value that all cells had, and whether this epoch added to them.
  std::pair<Cell, bool> run_epoch(int target) {
    const bool writes = random() % 4 != 0;
    CHECK_MPI(window.lock(target, writes ? MPI_LOCK_EXCLUSIVE : MPI_LOCK_SHARED));
    if (target == me && random() % 2 == 0) {
      auto* own = reinterpret_cast<Cell*>(window.base);
      for (int i = 0; i < kParts * part; ++i) found[i] = writes ? own[i]++ : own[i];
    } else {
      for (int i = 0; i < kParts; ++i) issue(target, i, writes);
    }
    if (random() % 64 == 0) CHECK_MPI(window.flush(target));
    CHECK_MPI(window.unlock(target));
    CHECK_EQ(std::ranges::count(found, found[0]), found.size());
    return {found[0], writes};
  }

  void issue(int target, int index, bool writes) {
    Cell* into = &found[index * part];
    const MPI_Aint at = index * part * kCell;
    const MPI_Datatype type = MPI_INT64_T;
    CHECK_MPI(writes ? MPI_Get_accumulate(ones.data(), part, type, into, part, type, target, at,
                                          part, type, MPI_SUM, window.win)
                     : MPI_Get(into, part, type, target, at, part, type, window.win));
  }

  const int part = static_cast<int>(number("cells", 1));
  Window window{kParts * part * kCell};
  const std::vector<Cell> ones = std::vector<Cell>(part, 1);
  std::vector<Cell> found = std::vector<Cell>(kParts * part);
  std::mt19937 random{static_cast<unsigned>(me)};
};

}  // namespace

CASE(jostle) {
  Jostler jostler;
  announce_ready();
  start_dawdling();
  Cell totals[2][2] = {};  // for each target: epochs that wrote, and the sum of what they found
  Cell least[2] = {};
  for (const Stint stint = stint_of(number("seconds", 10)); stint.lasts();) {
    // Ranks of other machines come seldom, or the targets' engine would never stand aside.
    if (me >= number("near", ranks)) sleep_for(0.002);
    const int target = static_cast<int>(jostler.random() % 2);
    const auto [value, wrote] = jostler.run_epoch(target);
    announce_work();
    CHECK(value >= least[target]);
    least[target] = value + (wrote ? 1 : 0);
    totals[target][0] += wrote ? 1 : 0;
    totals[target][1] += wrote ? value : 0;
  }
  signal(SIGALRM, SIG_IGN);
  CHECK_MPI(MPI_Allreduce(MPI_IN_PLACE, totals, 4, MPI_INT64_T, MPI_SUM, MPI_COMM_WORLD));
  if (me >= 2) return;
  const auto [writes, sum] = totals[me];
  CHECK_EQ(jostler.window.peek(0), writes);
  CHECK_EQ(sum, writes * (writes - 1) / 2);
  if (me == 0) verdict("jostle", writes > 0, {{"writing_epochs", writes + totals[1][0]}});
}

// Each of the other ranks reads back what it last put to its successor.
static void put_between_fences(const Window& window, int cells, double seconds) {
  const int target = me == 0 ? MPI_PROC_NULL : 1 + me % (ranks - 1);
  std::vector<Cell> values(cells);
  std::vector<Cell> found(cells);
  int more = 1;
  for (const Stint stint = stint_of(seconds); more != 0;) {
    std::iota(values.begin(), values.end(), values.back() + 1);
    CHECK_MPI(
        MPI_Put(values.data(), cells, MPI_INT64_T, target, 0, cells, MPI_INT64_T, window.win));
    CHECK_MPI(MPI_Win_fence(0, window.win));
    CHECK_MPI(MPI_Get(found.data(), cells, MPI_INT64_T, target, 0, cells, MPI_INT64_T, window.win));
    CHECK_MPI(MPI_Win_fence(0, window.win));
    CHECK(me == 0 || found == values);
    more = stint.lasts() ? 1 : 0;
    CHECK_MPI(MPI_Bcast(&more, 1, MPI_INT, 0, MPI_COMM_WORLD));
  }
}

// The same interruptions, for long accumulates that all ranks make at once: in one epoch from
// MPI_Win_lock_all, and then between fences. Each piece must be added exactly once.
CASE(jostle_sums) {
  Jostler jostler;
  const Window& window = jostler.window;
  const int cells = kParts * jostler.part;
  const std::vector<Cell> ones(cells, 1);
  Cell added = 0;
  const auto add = [&] {
    if (me >= number("near", ranks)) sleep_for(0.001);
    CHECK_MPI(MPI_Accumulate(ones.data(), cells, MPI_INT64_T, 0, 0, cells, MPI_INT64_T, MPI_SUM,
                             window.win));
    ++added;
    announce_work();
  };
  announce_ready();
  start_dawdling();
  const double half = number("seconds", 10) / 2;
  CHECK_MPI(MPI_Win_lock_all(0, window.win));
  for (const double end = now() + half; now() < end;) {
    add();
    if (jostler.random() % 4 == 0) CHECK_MPI(window.flush(0));
  }
  CHECK_MPI(MPI_Win_unlock_all(window.win));
  barrier();
  for (int round = 0; round < 4; ++round) {
    CHECK_MPI(MPI_Win_fence(0, window.win));
    for (const double end = now() + half / 8; now() < end;) add();
  }
  put_between_fences(window, cells, half / 2);
  signal(SIGALRM, SIG_IGN);
  CHECK_MPI(MPI_Allreduce(MPI_IN_PLACE, &added, 1, MPI_INT64_T, MPI_SUM, MPI_COMM_WORLD));
  if (me != 0) return;
  for (int cell = 0; cell < cells; ++cell) CHECK_EQ(window.peek(cell), added);
  verdict("jostle", added > 0, {{"accumulates", added}});
}
