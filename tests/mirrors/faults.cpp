// Mirrored windows through faults. Each machine has one rank, unless a case says otherwise.
#include <numeric>

#include "mirrors/mirror.hpp"

using namespace test;

namespace {

double bound_of(const std::string& kind) { return is_fatal(kind) ? kBound : kBound + 1; }

// The holders as they are before any fault.
std::vector<int> agree_on_holders() {
  std::vector<int> holders = await_holders(std::min(ranks, 3));
  meet("placed the window");
  return holders;
}

void meet_among(const std::vector<int>& some, const std::string& name) {
  cue(name + "." + std::to_string(me));
  for (const int rank : some) await(name + "." + std::to_string(rank));
}

// A rank on a machine that falls silent, which has no epoch open, goes on when that is back.
void sit_out_fault() {
  await("woken");
  poll_until("the return", [] { return state_of(all_but({me})[0]) == MPIX_RANK_LIVE; });
}

}  // namespace

// Each rank adds to the common cell and to its own, so a write that is lost or repeated shows.
CASE(draws_go_on_through_the_loss_of_a_holder) {
  Mirror window;
  const int victim = agree_on_holders()[static_cast<int>(number("place", 0))];
  const std::vector<int> users = all_but({victim});
  if (me == victim) {
    sit_out_fault();
    await("counted");
    CHECK_EQ(window.value(0), await("counted"));
    return;
  }
  const bool stays_open = option("lock", "") == "all";
  Cell draws = 0;
  Cell last = -1;
  const auto draw = [&] {
    const double began = now();
    Cell common = -1;
    Cell own = -1;
    if (!stays_open) open_epoch(window);
    CHECK_MPI(window.draw(0, &common));
    CHECK_MPI(window.draw(1 + me, &own));
    CHECK_MPI(stays_open ? window.flush(0) : close_epoch(window));
    CHECK_WITHIN(bound_of(fault()), began);
    CHECK(std::exchange(last, common) < common);
    CHECK_EQ(own, draws++);
  };
  if (stays_open) open_epoch(window);
  while (last < 1000) draw();
  std::thread striker([&] {
    if (me == users[0]) inject(victim);
  });
  while (!cued("fault")) draw();
  striker.join();
  for (int i = 0; i < 100; ++i) draw();
  if (stays_open) CHECK_MPI(close_epoch(window));
  meet_among(users, "drawn");
  if (me != users[0]) return;
  Cell total = 0;
  for (const int user : users) total += window.value(1 + user);
  CHECK_EQ(window.value(0), total);
  CHECK(window.reports(0).empty());
  await_event("checkpoint_at_risk");
  await_holders(std::min(ranks - 1, 3), {victim});
  if (ranks > 2) await_event("checkpoint_safe");
  wake(victim);
  cue("counted", static_cast<double>(total));
}

// Both writes are saved before anybody takes the first machine for silent.
CASE(calls_do_not_wait_until_a_silence_is_noticed) {
  Mirror window;
  std::vector<int> holders = agree_on_holders();
  if (me != all_but(holders)[0]) return void(await("written"));
  std::vector<int> victims;
  for (const int place : {0, 1}) {
    sleep_for(0.3);  // nobody is late with a first answer
    victims.push_back(holders[place]);
    inject(victims.back(), "freeze");
    Cell drawn = -1;
    open_epoch(window);
    CHECK_MPI(window.draw(0, &drawn));
    CHECK_MPI(close_epoch(window));
    CHECK_EQ(drawn, place);
    holders = await_holders(3, victims);
    if (holders[1] == me) std::swap(holders[1], holders[2]);
  }
  CHECK_EQ(state_of(victims[0]), MPIX_RANK_LIVE);
  for (const int victim : victims) wake(victim, "freeze");
  cue("written");
}

// The new copies get the holder's unsaved ranges and the waiter from a snapshot.
CASE(a_lock_and_its_queue_outlive_every_first_copy) {
  Mirror window;
  const std::vector<int> first = agree_on_holders();
  const std::vector<int> others = all_but(first);
  const int writer = others[0];
  const int waiter = others[1];
  if (me == writer) {
    window.hold(0);
    CHECK_MPI(window.put(0, 1, 5));
    CHECK_MPI(window.flush(0));
    CHECK_MPI(window.put(0, 2, 7));
    CHECK_MPI(MPI_Win_flush_local(0, window.win));
    cue("held");
    await("replaced");
    CHECK_MPI(window.put(0, 4, 9));
    CHECK_MPI(MPI_Win_flush_local(0, window.win));
    inject(me, "kill");
  } else if (me == waiter) {
    await("held");
    CHECK_MPI(window.lock(0));
    cue_call("waits");
    const std::vector<Report> reports = window.reports(0);
    CHECK(cued("replaced"));
    CHECK_EQ(reports.size(), 1);
    CHECK_EQ(reports[0].origin, writer);
    CHECK_EQ(reports[0].cause, MPIX_RECLAIM_FAILED);
    CHECK_RANGES(reports[0].ranges, {2 * kCell, kCell}, {4 * kCell, kCell});
    CHECK_EQ(window.read(0, 1), 5);
    CHECK_EQ(window.read(0, 2), 7);
    CHECK_MPI(window.unlock(0));
    cue("read");
  } else if (me == others[2]) {
    await_blocked("waits");
    std::vector<int> lost;
    for (const int victim : first) {
      inject(victim, "crash");
      lost.push_back(victim);
      await_holders(3, lost);
    }
    cue("replaced");
  }
  await("read");
}

CASE(a_holder_that_is_struck_loses_its_lock_with_a_report) {
  Mirror window;
  const std::vector<int> holders = agree_on_holders();
  const int writer = number("on_host", 0) != 0 ? holders[0] : all_but(holders)[0];
  const int heir = all_but({writer, holders[0]})[0];
  if (me == writer) {
    window.hold(0);
    CHECK_MPI(window.put(0, 1, 5));
    CHECK_MPI(window.flush(0));
    CHECK_MPI(window.put(0, 2, 7));
    CHECK_MPI(MPI_Win_flush_local(0, window.win));
    cue("held");
    await("woken");
    window.put(0, 2, 8);
    CHECK_CLASS(window.unlock(0), MPIX_ERR_LOCK_LOST);
    CHECK_EQ(window.value(2), 0);
  } else if (me == heir) {
    await("held");
    const double struck = inject(writer);
    CHECK_CLASS(window.write_epoch(0, 3, 1), MPIX_ERR_LOCK_RECLAIMED);
    CHECK_WITHIN(writer == holders[0] && fault() != "pause" ? bound_of(fault()) : kBound, struck);
    const std::vector<Report> reports = take_over(window);
    CHECK_EQ(reports.size(), 1);
    CHECK_EQ(reports[0].origin, writer);
    CHECK_EQ(reports[0].cause, cause_of(fault()));
    CHECK_RANGES(reports[0].ranges, {2 * kCell, kCell});
    CHECK_EQ(window.read(0, 1), 5);
    CHECK_EQ(window.read(0, 3), 0);
    CHECK_MPI(window.put(0, 2, 0));
    CHECK_MPI(MPIX_Win_repaired(window.win, 0));
    CHECK_MPI(window.unlock(0));
    CHECK(window.reports(0).empty());
    await_event("lock_reclaimed");
    wake(writer);
  }
  await("woken");
}

CASE(the_largest_window_is_served_by_its_last_copy) {
  constexpr int kCells = (64 << 20) / kCell;
  Mirror window("shared", kCells * kCell);
  const std::vector<int> holders = agree_on_holders();
  if (me == all_but(holders)[0]) {
    std::vector<Cell> cells(kCells);
    std::iota(cells.begin(), cells.end(), 1);
    CHECK_MPI(window.epoch(0, [&] {
      MPI_Put(cells.data(), kCells, MPI_INT64_T, 0, 0, kCells, MPI_INT64_T, window.win);
    }));
    const double struck = inject(holders[0], "crash");
    inject(holders[1], "crash");
    CHECK_EQ(window.value(7), 8);
    CHECK_WITHIN(kBound, struck);
    await_holders(3, {holders[0], holders[1]});
    inject(holders[2], "crash");
    std::ranges::fill(cells, 0);
    CHECK_MPI(window.epoch(0, [&] {
      MPI_Get(cells.data(), kCells, MPI_INT64_T, 0, 0, kCells, MPI_INT64_T, window.win);
    }));
    for (int i = 0; i < kCells; ++i) CHECK_EQ(cells[i], i + 1);
    cue("read");
  }
  await("read");
}

// Some of these names have the silent machine as a first holder, or as the registrar of
// checkpoints.
CASE(a_silent_machine_holds_up_no_open_or_drop) {
  if (me != 0) return void(await("woken"));
  const double struck = inject(1, "freeze");
  for (int i = 0; i < 20; ++i) {
    CHECK_MPI(Mirror(std::to_string(i)).write_epoch(0, 1, 5));
    CHECK_MPI(MPIX_Checkpoint_drop(std::to_string(i).c_str()));
  }
  CHECK_WITHIN(bound_of("freeze"), struck);
  wake(1, "freeze");
}

// More than the machine copies at one time.
CASE(many_windows_outlive_two_machines) {
  constexpr int kWindows = 300;
  constexpr MPI_Aint kLarge = 16 << 20;
  if (me != 0) return void(await("read"));
  const std::vector<Cell> filling(kLarge / kCell, 1);
  const int cells = static_cast<int>(filling.size());
  std::deque<Mirror> windows;
  for (int i = 0; i < kWindows; ++i) {
    const bool is_large = i % 30 == 0;
    Mirror& window = windows.emplace_back(std::to_string(i), is_large ? kLarge : kCell);
    CHECK_MPI(window.epoch(0, [&] {
      if (is_large)
        MPI_Put(filling.data(), cells, MPI_INT64_T, 0, 0, cells, MPI_INT64_T, window.win);
      window.add(0, 0, is_large ? i - 1 : i);
    }));
  }
  for (const int victim : {1, 2}) {
    const double struck = inject(victim, "crash");
    for (int i = 0; i < kWindows; ++i) CHECK_EQ(windows[i].value(0), i);
    CHECK_WITHIN(kBound, struck);
  }
  cue("read");
}

// The holders are frozen first, so that none can make a copy before the last is lost.
CASE(a_window_without_copies_is_lost_and_never_zeroed) {
  Mirror window;
  const std::vector<int> holders = agree_on_holders();
  const std::vector<int> others = all_but(holders);
  if (me == others[0]) {
    CHECK_MPI(window.write_epoch(0, 1, 5));
    window.hold(0);
    for (const int victim : holders) inject(victim, "freeze");
    for (const int victim : holders) inject(victim, "crash");
    const double struck = now();
    CHECK_CLASS(window.unlock(0), MPIX_ERR_PROC_FAILED);
    CHECK_WITHIN(kBound, struck);
    CHECK_MPI(MPI_Barrier(MPI_COMM_SELF));
    await_event("checkpoint_lost");
    cue("lost");
  }
  await("lost");
  MPI_Win again = MPI_WIN_NULL;
  CHECK_CLASS(window.write_epoch(0, 1, 6), MPIX_ERR_PROC_FAILED);
  CHECK_CLASS(MPIX_Win_open("shared", 8, 1, MPI_INFO_NULL, &again), MPIX_ERR_PROC_FAILED);
  CHECK_EQ(Mirror("another").value(1), 0);
}

CASE(a_side_without_a_majority_saves_nothing) {
  Mirror window;
  const std::vector<int> holders = agree_on_holders();
  if (me != holders[0]) return doom(me), void(await("never"));
  inject(holders[1], "freeze");
  CHECK_CLASS(window.write_epoch(0, 1, 5), MPIX_ERR_UNREACHABLE);
  MPI_Win another = MPI_WIN_NULL;
  CHECK_CLASS(MPIX_Win_open("another", 8, 1, MPI_INFO_NULL, &another), MPIX_ERR_UNREACHABLE);
  inject(holders[1], "crash");
}

// A pause that costs a rank its lock on the mirrored window does not cost it the one on the other.
CASE(other_windows_still_wait_out_a_pause) {
  Window ordinary;
  Mirror window;
  CHECK_MPI(MPI_Win_set_errhandler(window.win, MPI_ERRORS_RETURN));
  CHECK(window.reports(0).empty());
  meet("ready");
  if (me == holder) {
    ordinary.hold(kTarget);
    window.hold(0);
    cue("held");
    await("woken");
    CHECK_CLASS(window.unlock(0), MPIX_ERR_LOCK_LOST);
    CHECK_MPI(ordinary.put(kTarget, 1, 5));
    CHECK_MPI(ordinary.unlock(kTarget));
  } else if (me == next) {
    await("held");
    Cell found = 0;
    CHECK_MPI(ordinary.read_epoch(kTarget, 1, &found));
    CHECK_EQ(found, 5);
  } else if (me == kBystander) {
    await_queued(next);
    const double struck = inject(holder, "pause");
    CHECK_CLASS(window.write_epoch(0, 1, 1), MPIX_ERR_LOCK_RECLAIMED);
    sleep_for(struck + kBound - now());
    wake(holder, "pause");
  }
}

CASE(an_idle_holder_loses_its_lock_at_the_hold_limit) {
  Mirror window;
  if (me == holder) {
    window.hold(0);
    CHECK_MPI(window.put(0, 2, 7));
    cue("held");
    await("taken over");
    CHECK_CLASS(window.unlock(0), MPIX_ERR_LOCK_LOST);
  } else if (me == next) {
    await("held");
    const std::vector<Report> reports = take_over(window);
    CHECK_EQ(reports.size(), 1);
    CHECK_EQ(reports[0].cause, MPIX_RECLAIM_HELD_TOO_LONG);
    CHECK_RANGES(reports[0].ranges, {2 * kCell, kCell});
    CHECK_MPI(window.unlock(0));
    cue("taken over");
  }
}
