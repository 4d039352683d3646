// The mpix_assert_ keys of a window.
#include <array>
#include <numeric>
#include <random>
#include <thread>

#include "stage.hpp"

using namespace test;

namespace {

std::string hint(MPI_Win win, const char* key) {
  MPI_Info info = MPI_INFO_NULL;
  char value[16] = "";
  int length = sizeof value;
  int found = 0;
  CHECK_MPI(MPI_Win_get_info(win, &info));
  CHECK_MPI(MPI_Info_get_string(info, key, &length, value, &found));
  MPI_Info_free(&info);
  return value;
}

void begin_addition(Window& window, int target) {
  CHECK_MPI(window.lock(target));
  CHECK_MPI(window.add(target, 0, 1));
  CHECK_MPI(MPIX_Win_unlock_begin(target, window.win));
}

}  // namespace

CASE(a_window_shows_its_assertions) {
  for (const char* key : kAssertions) {
    const Window plain;
    CHECK(hint(plain.win, key) == "false");
    MPI_Info info = MPI_INFO_NULL;
    MPI_Win win = MPI_WIN_NULL;
    MPI_Info_create(&info);
    MPI_Info_set(info, key, "true");
    CHECK_MPI(MPI_Win_create_dynamic(info, MPI_COMM_WORLD, &win));
    MPI_Info_free(&info);
    MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
    CHECK_MPI(set_hint(win, "no_locks", "false"));
    CHECK_CLASS(set_hint(win, key, "no"), MPI_ERR_INFO_VALUE);
    CHECK(hint(win, key) == "true");
    CHECK_MPI(set_hint(win, key, "false"));
    CHECK(hint(win, key) == "false");
    CHECK_MPI(MPI_Win_free(&win));
  }
}

// Only under the assertion do later epochs pass one that is queued, on its window or another.
CASE(independent_epochs_pass_a_queued_one) {
  StagedWindow window;
  StagedWindow other;
  if (me == holder) {
    window.hold(kTarget);
    cue("held");
    await("begun");
    number("asserts", 0) != 0 ? void(await("passed")) : sleep_for(kQuiet);
    CHECK_EQ(cued("passed"), number("asserts", 0) != 0);
    CHECK_EQ(window.read(kTarget, 0), 0);
    CHECK_MPI(window.unlock(kTarget));
  } else if (me == next) {
    await("held");
    begin_addition(window, kTarget);
    cue("begun");
    CHECK_MPI(window.write_epoch(kBystander, 0, 1));
    CHECK_MPI(other.write_epoch(kTarget, 0, 1));
    cue("passed");
    CHECK_MPI(window.unlock(kTarget));
  }
  CHECK_MPI(MPI_Barrier(MPI_COMM_WORLD));
  CHECK_EQ(window.peek(0), me == kTarget || me == kBystander ? 1 : 0);
}

CASE(independent_epochs_in_any_order_never_deadlock) {
  constexpr int kRounds = 200;
  constexpr int kRanks = 4;
  std::array<Window, 2> windows{Window(), Window()};
  std::array<int, 2 * kRanks> order{};
  std::iota(order.begin(), order.end(), 0);
  std::mt19937 random(me);
  for (int round = 0; round < kRounds; ++round) {
    std::ranges::shuffle(order, random);
    for (const int each : order) begin_addition(windows[each / kRanks], each % kRanks);
    std::ranges::shuffle(order, random);
    for (const int each : order) CHECK_MPI(windows[each / kRanks].unlock(each % kRanks));
    Window& own = windows[0];
    CHECK_MPI(own.epoch(me, [&] { ++*reinterpret_cast<Cell*>(own.base); }));
  }
  CHECK_MPI(MPI_Barrier(MPI_COMM_WORLD));
  CHECK_EQ(windows[0].peek(0), (kRanks + 1) * kRounds);
  CHECK_EQ(windows[1].peek(0), kRanks * kRounds);
}

CASE(a_wait_that_could_deadlock_is_refused) {
  StagedWindow window;
  StagedWindow other;
  if (me != holder) return;
  for (Window* later : {&window, &other}) {
    begin_addition(window, kTarget);
    CHECK_MPI(later->lock(kBystander));
    CHECK_CLASS(window.unlock(kTarget), MPI_ERR_RMA_SYNC);
    CHECK_CLASS(window.flush(kTarget), MPI_ERR_RMA_SYNC);
    CHECK_CLASS(MPI_Win_flush_all(window.win), MPI_ERR_RMA_SYNC);
    int reports = 0;
    CHECK_CLASS(MPIX_Win_reclaim_count(window.win, kTarget, &reports), MPI_ERR_RMA_SYNC);
    CHECK_MPI(later->unlock(kBystander));
    std::thread([&] { CHECK_CLASS(MPI_Win_flush_all(window.win), MPI_ERR_RMA_SYNC); }).join();
    CHECK_MPI(window.unlock(kTarget));
  }
  Cell sum = 0;
  CHECK_MPI(window.read_epoch(kTarget, 0, &sum));
  CHECK_EQ(sum, 2);
}

// One epoch meets a report, and the one that has passed it is saved.
CASE(independent_epochs_fail_one_by_one) {
  StagedWindow window;
  if (me == holder) {
    window.hold(kTarget);
    cue("held");
    await("woken");
    CHECK_LOCK_LOST(window.unlock(kTarget));
  } else if (me == next) {
    await("held");
    for (const int target : {kTarget, kBystander}) begin_addition(window, target);
    await("landed");
    const double struck = inject(holder);
    CHECK_CLASS(window.unlock(kTarget), MPIX_ERR_LOCK_RECLAIMED);
    CHECK_WITHIN(kBound, struck);
    CHECK_MPI(window.unlock(kBystander));
    Cell value = kUntouched;
    CHECK_MPI(window.read_epoch(kTarget, 0, &value));
    CHECK_EQ(value, 0);
    wake(holder);
  } else if (me == kBystander) {
    await_cell(window, 0, 1);
    cue("landed");
  }
}
