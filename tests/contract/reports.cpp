// The section "Reports".
#include <algorithm>

#include "stage.hpp"

using namespace test;

// Every survivor, the target among them, ignores the report in turn.
CASE(each_rank_is_told_once_before_any_operation) {
  StagedWindow window;
  leave_report(window);
  if (me == kTarget) {
    CHECK_CLASS(window.lock(me), MPIX_ERR_LOCK_RECLAIMED);
    CHECK_CLASS(window.unlock(me), MPI_ERR_RMA_SYNC);
  } else {
    open_epoch(window);
    window.add(kTarget, 2, 1000);
    CHECK_CLASS(close_epoch(window), MPIX_ERR_LOCK_RECLAIMED);
  }
  for (int again = 0; again < 2; ++again) {
    CHECK_MPI(window.epoch(kTarget, [&] { window.add(kTarget, 2, 1); }));
  }
  cue("added." + std::to_string(me));
  for (const int rank : {kTarget, next, kBystander}) await("added." + std::to_string(rank));
  if (me == kTarget) CHECK_EQ(window.peek(2), 6);
  CHECK_EQ(window.reports(kTarget).size(), 1);
}

CASE(counting_outside_an_epoch_is_being_told) {
  StagedWindow window;
  leave_report(window);
  const auto reports = window.reports(kTarget);
  CHECK_EQ(reports.size(), 1);
  CHECK_RANGES(reports[0].ranges, {8, 8});
  CHECK_MPI(window.write_epoch(kTarget, 2, 1));
  CHECK_EQ(window.reports(kBystander).size(), 0);
}

CASE(counting_works_in_an_epoch_that_is_over) {
  StagedWindow window;
  leave_report(window);
  if (me != next) return;
  CHECK_MPI(window.lock(kTarget));
  window.put(kTarget, 2, 666);
  CHECK_CLASS(window.flush(kTarget), MPIX_ERR_LOCK_RECLAIMED);
  CHECK_EQ(window.reports(kTarget).size(), 1);
  CHECK_CLASS(MPIX_Win_repaired(window.win, kTarget), MPIX_ERR_LOCK_RECLAIMED);
  CHECK_CLASS(window.unlock(kTarget), MPIX_ERR_LOCK_RECLAIMED);
  CHECK_EQ(take_over(window).size(), 1);
  CHECK_EQ(window.read(kTarget, 2), 0);
  CHECK_MPI(window.unlock(kTarget));
}

CASE(report_outlives_a_next_holder_that_dies) {
  StagedWindow window;
  leave_report(window);
  if (me == next) {
    CHECK_EQ(take_over(window).size(), 1);
    CHECK_MPI(window.put(kTarget, 3, 8));
    await("never");
  } else if (me == kTarget) {
    await_cell(window, 3, 8);
    inject(next, "kill");
  } else {
    await_failure(next);
    const auto reports = take_over(window);
    CHECK_EQ(reports.size(), 2);
    CHECK_EQ(reports[0].origin, holder);
    CHECK_RANGES(reports[0].ranges, {8, 8});
    CHECK_EQ(reports[1].origin, next);
    CHECK_RANGES(reports[1].ranges, {24, 8});
    CHECK_MPI(window.unlock(kTarget));
  }
}

CASE(rank_that_was_told_is_told_of_a_newer_report) {
  StagedWindow window;
  leave_report(window);
  if (me == next) {
    await("told");
    take_over(window);
    inject(me, "kill");
  } else if (me == kBystander) {
    CHECK_EQ(window.reports(kTarget).size(), 1);
    cue("told");
    await_failure(next);
    CHECK_CLASS(window.write_epoch(kTarget, 2, 1), MPIX_ERR_LOCK_RECLAIMED);
    CHECK_MPI(window.write_epoch(kTarget, 2, 1));
  }
}

CASE(repair_flushes_and_retires_what_this_epoch_counted) {
  StagedWindow window;
  leave_report(window);
  if (me == next) {
    CHECK_EQ(window.reports(kTarget).size(), 1);
    CHECK_CLASS(MPIX_Win_repaired(window.win, kTarget), MPI_ERR_RMA_SYNC);
    CHECK_MPI(window.lock(kTarget, MPI_LOCK_SHARED));
    CHECK_EQ(window.reports(kTarget).size(), 1);
    CHECK_CLASS(MPIX_Win_repaired(window.win, kTarget), MPI_ERR_RMA_SYNC);
    CHECK_MPI(window.unlock(kTarget));

    window.hold(kTarget);
    CHECK_MPI(MPIX_Win_repaired(window.win, kTarget));  // this epoch has counted nothing yet
    CHECK_EQ(window.reports(kTarget).size(), 1);
    CHECK_MPI(window.put(kTarget, 1, 0));
    CHECK_MPI(MPIX_Win_repaired(window.win, kTarget));
    inject(me, "kill");
  } else if (me == kBystander) {
    await_failure(next);
    const auto reports = take_over(window);
    CHECK_EQ(reports.size(), 1);
    CHECK_EQ(reports[0].origin, next);
    CHECK(reports[0].ranges.empty());
    CHECK_EQ(window.read(kTarget, 1), 0);
    CHECK_MPI(MPIX_Win_repaired(window.win, kTarget));
    CHECK_MPI(window.unlock(kTarget));
    cue("repaired");
  } else {
    await("repaired");
    CHECK_MPI(window.write_epoch(kTarget, 2, 1));
  }
}

CASE(repair_is_fenced) {
  StagedWindow window;
  leave_report(window);
  if (me == next) {
    CHECK_EQ(take_over(window).size(), 1);
    cue("held");
    await("woken");
    CHECK_CLASS(MPIX_Win_repaired(window.win, kTarget), MPIX_ERR_LOCK_LOST);
    CHECK_EQ(window.reports(kTarget).size(), 2);
    CHECK_CLASS(window.unlock(kTarget), MPIX_ERR_LOCK_LOST);
  } else if (me == kBystander) {
    await("held");
    inject(next, "pause");
    CHECK_EQ(take_over(window).size(), 2);
    CHECK_MPI(window.unlock(kTarget));
    wake(next, "pause");
  }
}

CASE(shared_holder_is_not_interrupted_and_can_ask) {
  StagedWindow window;
  if (me == next) {
    open_epoch(window);
    CHECK_EQ(window.read(kTarget, 0), 0);
    cue("held");
  } else if (me == holder) {
    await("held");
    CHECK_MPI(window.lock(kTarget, MPI_LOCK_SHARED));
    CHECK_MPI(window.put(kTarget, 1, 7));
    await("never");
  } else if (me == kTarget) {
    await_cell(window, 1, 7);
    inject(holder);
  }
  await_failure_at_target(holder);
  if (me != next) return;
  CHECK_MPI(window.put(kTarget, 2, 1));
  CHECK_MPI(window.flush(kTarget));
  const auto reports = window.reports(kTarget);
  CHECK_EQ(reports.size(), 1);
  CHECK_RANGES(reports[0].ranges, {8, 8});
  CHECK_MPI(close_epoch(window));
}

CASE(origin_is_a_rank_of_the_windows_group) {
  MPI_Comm reversed = MPI_COMM_NULL;
  CHECK_MPI(MPI_Comm_split(MPI_COMM_WORLD, 0, -me, &reversed));
  {
    Window window(4096, "allocate", reversed);
    meet("created");
    const int target = ranks - 1 - kTarget;
    if (me == holder) {
      window.hold(target);
      inject(me);
    }
    await_failure_at_target(holder);
    const auto reports = window.reports(target);
    CHECK_EQ(reports.size(), 1);
    CHECK_EQ(reports[0].origin, ranks - 1 - holder);
    CHECK(window.failed() == std::vector<int>{holder});
  }
  MPI_Comm_free(&reversed);
}

CASE(offsets_are_bytes_whatever_the_displacement_unit) {
  MPI_Win win = MPI_WIN_NULL;
  volatile int* base = nullptr;
  CHECK_MPI(MPI_Win_allocate(400, sizeof(int), MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win));
  base[20] = 0;
  meet("created");
  if (me == holder) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, kTarget, 0, win);
    for (const int cell : {5, 10, 20}) MPI_Put(&ranks, 1, MPI_INT, kTarget, cell, 1, MPI_INT, win);
    await("never");
  } else if (me == kTarget) {
    while (base[20] == 0) sleep_for(0.001);
    inject(holder);
  }
  await_failure_at_target(holder);
  int count = 0;
  MPI_Aint offsets[3] = {-1, -1, -1};
  MPI_Aint lengths[3] = {-1, -1, -1};
  int flags[3] = {-1, -1, -1};
  CHECK_MPI(MPIX_Win_reclaim_count(win, kTarget, &count));
  CHECK_MPI(MPIX_Win_reclaim_ranges(win, kTarget, 0, 2, offsets, lengths, flags));
  CHECK(offsets[0] == 20 && lengths[0] == 4 && offsets[1] == 40 && lengths[1] == 4);
  CHECK(offsets[2] == -1 && lengths[2] == -1 && flags[2] == -1);
  CHECK_MPI(MPI_Win_free(&win));
}

// More ranges than any one message could carry.
CASE(large_report_is_exact) {
  constexpr int kBlocks = 50000;
  StagedWindow window(2 * kCell * kBlocks);
  if (me == holder) {
    const std::vector<Cell> ones(kBlocks, 1);
    MPI_Datatype alternate = MPI_DATATYPE_NULL;
    MPI_Type_vector(kBlocks, 1, 2, MPI_INT64_T, &alternate);
    MPI_Type_commit(&alternate);
    CHECK_MPI(window.lock(kTarget));
    CHECK_MPI(MPI_Put(ones.data(), kBlocks, MPI_INT64_T, kTarget, 0, 1, alternate, window.win));
    await("never");
  } else if (me == kTarget) {
    await_cell(window, 2 * kBlocks - 2, 1);
    inject(holder);
  }
  await_failure_at_target(holder);
  const auto reports = window.reports(kTarget);
  CHECK_EQ(reports.size(), 1);
  CHECK_EQ(reports[0].ranges.size(), kBlocks);
  for (int i = 0; i < kBlocks; ++i) CHECK((reports[0].ranges[i] == Range{2 * kCell * i, kCell}));
}

// Working out 16 million ranges takes seconds, which must not keep the engine from its other work.
CASE(huge_report_delays_no_grant) {
  constexpr int kBlocks = 16 << 20;
  StagedWindow window(2 * kBlocks);
  if (me == holder) {
    const std::vector<char> ones(kBlocks, 1);
    MPI_Datatype alternate = MPI_DATATYPE_NULL;
    MPI_Type_vector(kBlocks, 1, 2, MPI_CHAR, &alternate);
    MPI_Type_commit(&alternate);
    CHECK_MPI(window.lock(kTarget));
    CHECK_MPI(MPI_Put(ones.data(), kBlocks, MPI_CHAR, kTarget, 0, 1, alternate, window.win));
    CHECK_MPI(MPI_Win_flush_local(kTarget, window.win));
    cue("written");
    await("never");
  } else if (me == next) {
    await("written");
    const double struck = inject(holder);
    CHECK_CLASS(window.write_epoch(kTarget, 0, 1), MPIX_ERR_LOCK_RECLAIMED);
    CHECK_WITHIN(kBound, struck);
  }
  await_failure(holder);
}

// Another shared holder rewrites cell 2 before the reclaim, and cells 3 and 5 after it.
CASE(rewritten_bytes_are_flagged) {
  StagedWindow window;
  if (me == holder) {
    CHECK_MPI(window.lock(kTarget, MPI_LOCK_SHARED));
    for (int cell = 1; cell <= 6; ++cell) CHECK_MPI(window.add(kTarget, cell, 1));
    await("never");
  } else if (me == kTarget) {
    await_cell(window, 6, 1);
    cue("written");
    await_failure_at_target(holder);
  } else if (me == next) {
    await("written");
    const auto add_to = [&](int cell) {
      return window.epoch(
          kTarget, [&] { window.add(kTarget, cell, 1); }, MPI_LOCK_SHARED);
    };
    CHECK_MPI(add_to(2));
    inject(holder);
    await_failure_at_target(holder);
    constexpr int kRewritten = MPIX_RANGE_REWRITTEN;
    const Ranges before = window.reports(kTarget).at(0).ranges;
    CHECK_RANGES(before, {8, 8}, {16, 8, kRewritten}, {24, 32});
    CHECK_MPI(add_to(3));
    CHECK_MPI(window.write_epoch(kTarget, 5, 1));
    Cell unused = 0;
    CHECK_MPI(window.read_epoch(kTarget, 6, &unused));
    const Ranges after = window.reports(kTarget).at(0).ranges;
    CHECK_RANGES(after, {8, 8}, {16, 16, kRewritten}, {32, 8}, {40, 8, kRewritten}, {48, 8});
  }
}

// The holder flushes cell 1, and is struck `delay=` seconds after the flush has returned.
CASE(flushed_bytes_are_at_most_in_doubt) {
  StagedWindow window;
  constexpr double kWordLeaves = 0.05;
  const double delay = number("delay", 0);
  if (me == holder) {
    window.hold(kTarget);
    CHECK_MPI(window.put(kTarget, 1, 7));
    CHECK_MPI(window.flush(kTarget));
    const double flushed = now();
    cue("flushed", flushed);
    sleep_for(flushed + delay - now());
    inject(me);
    await("woken");
    CHECK_CLASS(window.unlock(kTarget), MPIX_ERR_LOCK_LOST);
  } else if (me == next) {
    await("fault");
    const Ranges ranges = take_over(window).at(0).ranges;
    const bool machine_lost = fault() != "kill" && fault() != "pause";
    if (!ranges.empty()) {
      CHECK_MSG(machine_lost && delay < kWordLeaves, "saved bytes in %s", describe(ranges).c_str());
      CHECK_RANGES(ranges, {8, 8, MPIX_RANGE_IN_DOUBT});
      cue("doubted");
    }
    CHECK_EQ(window.read(kTarget, 1), 7);
    CHECK_MPI(window.unlock(kTarget));
    wake(holder);
  }
}

// The holder is struck inside a flush. The target, frozen until then, goes on to acknowledge it.
CASE(acknowledgment_and_report_agree) {
  StagedWindow window;
  if (me == holder) {
    window.hold(kTarget);
    inject(kTarget, "freeze");
    CHECK_MPI(window.put(kTarget, 1, 7));
    cue_call("flushing");
    cue("result", window.flush(kTarget));
    CHECK_CLASS(window.unlock(kTarget), MPIX_ERR_LOCK_LOST);
  } else if (me == next) {
    await_blocked("flushing");
    sleep_for(kLeavesWithin);  // a frozen target shows nobody what has reached it
    inject(holder);
    wake(kTarget, "freeze");
    const Ranges ranges = take_over(window).at(0).ranges;
    const bool applied = window.read(kTarget, 1) == 7;
    CHECK_MPI(window.unlock(kTarget));
    wake(holder);
    const bool saved = !is_fatal(fault()) && await("result") == MPI_SUCCESS;
    const bool in_doubt = !ranges.empty() && ranges[0].flags == MPIX_RANGE_IN_DOUBT;
    if (fault() == "kill" || fault() == "pause") CHECK(!in_doubt);
    if (saved) CHECK(applied && in_doubt);
    if (applied) CHECK_RANGES(ranges, {8, 8, in_doubt ? MPIX_RANGE_IN_DOUBT : 0});
    if (!applied) CHECK(ranges.empty());
  }
}

// Otherwise a program whose flush failed for another target would redo this one's writes.
CASE(target_saved_by_flush_all_is_not_failed_by_a_later_reclaim) {
  StagedWindow window;
  if (me == holder) {
    CHECK_MPI(MPI_Win_lock_all(0, window.win));
    CHECK_MPI(window.put(kTarget, 0, 7));
    CHECK_MPI(MPI_Win_flush_all(window.win));
    inject(me, "pause");
    await("taken");
    MPI_Win_sync(window.win);
    int arrived = 0;
    MPI_Iprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &arrived, MPI_STATUS_IGNORE);
    CHECK_EQ(window.target_error(kTarget), MPI_SUCCESS);
    CHECK_CLASS(window.flush(kTarget), MPIX_ERR_LOCK_LOST);
    CHECK_EQ(window.target_error(kTarget), MPIX_ERR_LOCK_LOST);
    MPI_Win_unlock_all(window.win);
  } else if (me == next) {
    await("fault");
    CHECK(take_over(window).at(0).ranges.empty());
    CHECK_EQ(window.read(kTarget, 0), 7);
    CHECK_MPI(window.unlock(kTarget));
    cue("taken");
    wake(holder, "pause");
  }
}

// Otherwise its plain stores would land in an epoch that it is then told to redo.
CASE(lock_of_a_mates_segment_tells_of_its_report) {
  StagedWindow window;
  if (me == holder) {
    window.hold(kTarget);
    inject(me);
  }
  await_failure(holder);
  const int type = me == next ? MPI_LOCK_EXCLUSIVE : MPI_LOCK_SHARED;
  CHECK_CLASS(MPI_Win_lock(type, kTarget, 0, window.win), MPIX_ERR_LOCK_RECLAIMED);
  CHECK_MPI(MPI_Win_lock(type, kTarget, 0, window.win));
  CHECK_MPI(window.unlock(kTarget));
}

CASE(dead_holder_of_a_shared_window_leaves_the_whole_segment) {
  StagedWindow window;
  if (me == holder) {
    window.hold(kTarget);
    inject(me);
  }
  await_failure(holder);
  const auto reports = window.reports(kTarget);
  CHECK_EQ(reports.size(), 1);
  CHECK_RANGES(reports[0].ranges, {0, window.bytes, MPIX_RANGE_DIRECT});
}
