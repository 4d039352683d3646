// The five promises, one or two cases each.
#include <algorithm>
#include <utility>

#include "stage.hpp"

using namespace test;

CASE(lost_holders_lock_passes_on) {
  StagedWindow window;
  if (me == holder) {
    window.hold(kTarget);
    cue("held");
    await("woken");
    CHECK_LOCK_LOST(window.unlock(kTarget));
  } else if (me == next) {
    await("held");
    const auto reports = take_over(window);
    CHECK_MSG(cued("striking"), "granted while the holder was live");
    cue("granted");
    CHECK_WITHIN(kBound, await("fault"));
    CHECK_EQ(reports.size(), 1);
    CHECK_EQ(reports[0].origin, holder);
    CHECK_EQ(reports[0].cause, cause_of(fault()));
    CHECK(reports[0].ranges.empty());
    CHECK_MPI(window.unlock(kTarget));
    wake(holder);
  } else if (me == kTarget) {
    await_queued(next);
    cue("striking");
    inject(holder);
  }
}

// Each origin is stuck in a different call, behind a lock that the target itself holds.
CASE(calls_blocked_on_a_lost_target_fail) {
  StagedWindow window;
  const int expected = is_fatal(fault()) ? MPIX_ERR_PROC_FAILED : MPIX_ERR_UNREACHABLE;
  if (me == kTarget) {
    window.hold(kTarget);
    cue("held");
    await("woken");
    window.unlock(kTarget);
    return;
  }
  await("held");
  if (me == kBystander) {
    CHECK_MPI(window.lock(kTarget));
    await_blocked("blocking.1");
    await_blocked("blocking.2");
    for (const int rank : {holder, next, kBystander}) await_queued(rank);
    inject(kTarget);
    int count = 0;
    CHECK_CLASS(MPIX_Win_reclaim_count(window.win, kTarget, &count), expected);
  } else {
    CHECK_MPI(window.lock(kTarget));
    CHECK_MPI(window.put(kTarget, me, 1));
    cue_call("blocking." + std::to_string(me));
    if (me == holder) CHECK_CLASS(window.flush(kTarget), expected);
  }
  CHECK_CLASS(window.unlock(kTarget), expected);
  CHECK_WITHIN(kBound, await("fault"));
  cue("failed." + std::to_string(me));
  if (me != kBystander) return;
  await("failed.1");
  await("failed.2");
  wake(kTarget);
}

// Every kind of operation, each aimed at cell 0. Any of them may already return the error.
static void try_every_operation(const Window& window, Cell* results) {
  static const Cell stale = 666;
  static const Cell current = 2;
  const MPI_Aint at = window.at(kTarget, 0);
  const MPI_Win win = window.win;
  for (const int code :
       {MPI_Put(&stale, 1, MPI_INT64_T, kTarget, at, 1, MPI_INT64_T, win),
        MPI_Accumulate(&stale, 1, MPI_INT64_T, kTarget, at, 1, MPI_INT64_T, MPI_SUM, win),
        MPI_Get(&results[0], 1, MPI_INT64_T, kTarget, at, 1, MPI_INT64_T, win),
        MPI_Fetch_and_op(&stale, &results[1], MPI_INT64_T, kTarget, at, MPI_SUM, win),
        MPI_Compare_and_swap(&stale, &current, &results[2], MPI_INT64_T, kTarget, at, win),
        MPI_Get_accumulate(&stale, 1, MPI_INT64_T, &results[3], 1, MPI_INT64_T, kTarget, at, 1,
                           MPI_INT64_T, MPI_REPLACE, win)}) {
    if (code != MPI_SUCCESS) CHECK_LOCK_LOST(code);
  }
}

// With `released=1` the new holder has already left when the old one wakes.
CASE(woken_holder_is_fenced) {
  StagedWindow window;
  const bool released = number("released", 0) != 0;
  if (me == holder) {
    open_epoch(window);
    CHECK_MPI(window.put(kTarget, 0, 1));
    CHECK_MPI(window.flush(kTarget));
    cue("held");
    await("woken");
    Cell results[4] = {kUntouched, kUntouched, kUntouched, kUntouched};
    try_every_operation(window, results);
    CHECK_LOCK_LOST(window.flush(kTarget));
    CHECK_LOCK_LOST(window.put(kTarget, 0, 666));
    CHECK_LOCK_LOST(close_epoch(window));
    CHECK_EQ(std::ranges::count(results, kUntouched), 4);
    cue("refused");
  } else if (me == next) {
    await("held");
    const double struck = inject(holder);
    CHECK_EQ(take_over(window).size(), 1);
    CHECK_WITHIN(kBound, struck);
    CHECK_MPI(window.put(kTarget, 0, 2));
    CHECK_MPI(released ? window.unlock(kTarget) : window.flush(kTarget));
    wake(holder);
    await("refused");
    if (released) window.hold(kTarget);
    CHECK_EQ(window.read(kTarget, 0), 2);
    CHECK_MPI(window.unlock(kTarget));
  }
}

// The holder dies on the instruction after the call that `by=` names has returned.
CASE(saved_write_outlives_its_origin) {
  StagedWindow window(1 << 20);
  const std::string by = option("by", "flush");
  const std::vector<unsigned char> data(window.bytes, 0xc3);
  if (me == holder) {
    CHECK_MPI(by.ends_with("all") ? MPI_Win_lock_all(0, window.win) : window.lock(kTarget));
    CHECK_MPI(MPI_Put(data.data(), 1 << 20, MPI_BYTE, kTarget, window.at(kTarget, 0), 1 << 20,
                      MPI_BYTE, window.win));
    if (by == "flush") CHECK_MPI(window.flush(kTarget));
    if (by == "unlock") CHECK_MPI(window.unlock(kTarget));
    if (by == "flush_all") CHECK_MPI(MPI_Win_flush_all(window.win));
    if (by == "unlock_all") CHECK_MPI(MPI_Win_unlock_all(window.win));
    inject(holder);
  }
  await_failure(holder);
  if (me != next) return;
  const auto reports = take_over(window);
  CHECK_EQ(reports.size(), by.starts_with("flush") ? 1 : 0);
  for (const Report& report : reports) {
    for (const Range& range : report.ranges) {
      CHECK_MSG(fault() == "crash" && range.flags == MPIX_RANGE_IN_DOUBT, "saved bytes in %s",
                describe(report.ranges).c_str());
    }
  }
  std::vector<unsigned char> found(window.bytes);
  CHECK_MPI(MPI_Get(found.data(), 1 << 20, MPI_BYTE, kTarget, window.at(kTarget, 0), 1 << 20,
                    MPI_BYTE, window.win));
  CHECK_MPI(window.unlock(kTarget));
  CHECK(found == data);
}

// Writes cells 2-4, 10, 13, 16, 20, 22 and 40, and makes calls that write nothing.
static void write_a_mixture(Window& window) {
  static const Cell values[3] = {5, 5, 5};
  static const Cell zero = 0;
  static const Cell wrong = 99;
  static Cell results[5];
  const auto at = [&](int cell) { return window.at(kTarget, cell * kCell); };
  const MPI_Win win = window.win;
  MPI_Datatype every_third = MPI_DATATYPE_NULL;
  MPI_Type_vector(3, 1, 3, MPI_INT64_T, &every_third);
  MPI_Type_commit(&every_third);
  CHECK_MPI(MPI_Put(values, 3, MPI_INT64_T, kTarget, at(10), 1, every_third, win));
  CHECK_MPI(window.put(kTarget, 4, 5));
  CHECK_MPI(window.put(kTarget, 2, 5));
  CHECK_MPI(window.add(kTarget, 3, 5));
  CHECK_MPI(MPI_Fetch_and_op(values, &results[0], MPI_INT64_T, kTarget, at(20), MPI_SUM, win));
  CHECK_MPI(MPI_Compare_and_swap(values, &zero, &results[1], MPI_INT64_T, kTarget, at(22), win));
  CHECK_MPI(MPI_Compare_and_swap(values, &wrong, &results[2], MPI_INT64_T, kTarget, at(24), win));
  CHECK_MPI(MPI_Fetch_and_op(values, &results[3], MPI_INT64_T, kTarget, at(26), MPI_NO_OP, win));
  CHECK_MPI(window.get(kTarget, 28, &results[4]));
  CHECK_MPI(MPI_Put(values, 0, MPI_INT64_T, kTarget, at(30), 0, MPI_INT64_T, win));
  CHECK_MPI(window.put(kTarget, 40, 5));
  MPI_Type_free(&every_third);
}

CASE(report_names_exactly_the_unacknowledged_bytes) {
  StagedWindow window;
  if (me == holder) {
    open_epoch(window);
    CHECK_MPI(window.put(kTarget, 0, 5));
    CHECK_MPI(window.flush(kTarget));
    cue("flushed");
    write_a_mixture(window);
    cue("written");
    await("woken");
    CHECK_LOCK_LOST(close_epoch(window));
  } else if (me == kTarget) {
    const std::vector<int> written = {0, 2, 3, 4, 10, 13, 16, 20, 22, 40};
    await_cell(window, written.back(), 5);
    const double last_landed = now();
    for (const int cell : written) await_cell(window, cell, 5);
    CHECK_WITHIN(kLeavesWithin, last_landed);
    await("written");
    sleep_for(await("flushed") + kLeavesWithin - now());  // until then, cell 0 may be in doubt
    inject(holder);
    await("woken");
    for (int cell = 0; cell < window.bytes / kCell; ++cell) {
      CHECK_EQ(window.peek(cell), std::ranges::count(written, cell) * 5);
    }
  } else if (me == next) {
    await("fault");
    const auto reports = take_over(window);
    CHECK_EQ(reports.size(), 1);
    CHECK_EQ(reports[0].origin, holder);
    CHECK_RANGES(reports[0].ranges, {16, 24}, {80, 8}, {104, 8}, {128, 8}, {160, 8}, {176, 8},
                 {320, 8});
    CHECK_MPI(window.unlock(kTarget));
    wake(holder);
  }
}

// The holder is killed while a long accumulate of 16-byte elements is under way.
CASE(interrupted_accumulate_leaves_whole_elements) {
  constexpr int kDoubles = 4 << 20;
  StagedWindow window(kDoubles * sizeof(double));
  if (me == holder) {
    const std::vector<double> addend(kDoubles, 1.0 / 3);
    window.hold(kTarget);
    CHECK_MPI(MPI_Accumulate(addend.data(), kDoubles / 2, MPI_C_DOUBLE_COMPLEX, kTarget,
                             window.at(kTarget, 0), kDoubles / 2, MPI_C_DOUBLE_COMPLEX, MPI_SUM,
                             window.win));
    await("never");
  }
  if (me != kTarget) return;
  while (window.peek(0) == 0) sleep_for(0.0001);
  inject(holder);
  await_failure(holder);
  CHECK_CLASS(window.lock(kTarget), MPIX_ERR_LOCK_RECLAIMED);
  const auto reports = take_over(window);
  CHECK_EQ(reports.size(), 1);
  std::vector<double> expected(kDoubles);
  for (const Range& range : reports[0].ranges) {
    CHECK_MSG(range.offset % 16 == 0 && range.length % 16 == 0, "a split element in %s",
              describe(reports[0].ranges).c_str());
    std::fill_n(expected.begin() + range.offset / 8, range.length / 8, 1.0 / 3);
  }
  CHECK(std::memcmp(window.base, expected.data(), window.bytes) == 0);
  CHECK_MPI(window.unlock(kTarget));
}

CASE(dead_targets_window_is_reported_lost) {
  StagedWindow window;
  if (me == kTarget) await("never");
  if (me == holder) {
    CHECK_MPI(window.write_epoch(kTarget, 0, 42));
    inject(kTarget);
  }
  const double struck = await("fault");
  Cell value = kUntouched;
  int error = MPI_SUCCESS;
  while ((error = window.read_epoch(kTarget, 0, &value)) == MPI_SUCCESS) {
    CHECK_EQ(std::exchange(value, kUntouched), 42);
    CHECK_WITHIN(kBound, struck);
  }
  CHECK_WITHIN(kBound, struck);
  CHECK_CLASS(error, MPIX_ERR_PROC_FAILED);
  // Through a gate, the get itself may have come just before the death, and the unlock after it.
  CHECK(value == kUntouched || (value == 42 && same_machine(me, kTarget)));
  CHECK(window.failed() == std::vector<int>{kTarget});
  value = kUntouched;
  CHECK_CLASS(window.read_epoch(kTarget, 0, &value), MPIX_ERR_PROC_FAILED);
  CHECK_EQ(value, kUntouched);
  CHECK_CLASS(window.write_epoch(kTarget, 0, 1), MPIX_ERR_PROC_FAILED);
  CHECK_MPI(window.write_epoch(kBystander, 0, 1));
}
