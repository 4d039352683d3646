// Unlocks that the target applies, and whose answer the origin never gets.
#include "stage.hpp"

using namespace test;

namespace {

// Loses what the target sends to the holder. The other way works until the lease runs out.
void lose_answers() {
  cue("deafen");
  await("deafened");
}

// What the target holds once the frozen holder has been expelled must outlast that rank's return.
void check_cell_around_wake(const Window& window, Cell expected) {
  const auto check = [&] {
    CHECK_EQ(take_over(window).size(), 0);
    CHECK_EQ(window.read(kTarget, 0), expected);
    CHECK_MPI(window.unlock(kTarget));
  };
  check();
  wake(holder, "freeze");
  await("told");
  sleep_for(kQuiet);
  check();
}

}  // namespace

// With `whole=1` the epoch arrives in one piece, which the contract lets go unreported.
CASE(abandoned_unlock_is_reported_when_contact_returns) {
  StagedWindow window;
  const bool whole = number("whole", 0) != 0;
  if (me == holder) {
    if (whole) {
      CHECK_MPI(window.write_epoch(kTarget, 0, 1));
    } else {
      open_epoch(window);
      window.put(kTarget, 0, 1);
      CHECK_MPI(window.flush(kTarget));
    }
    lose_answers();
    if (whole) open_epoch(window);
    window.put(kTarget, 1, 2);
    window.put(kTarget, 2, 3);
    CHECK_CLASS(close_epoch(window), MPIX_ERR_UNREACHABLE);
    await("rewritten");
    wake(me, "isolate");
    std::vector<Report> reports;
    while (window.try_reports(kTarget, &reports) != MPI_SUCCESS) sleep_for(0.01);
    CHECK_EQ(reports.size(), whole ? 0 : 1);
    if (whole) return;
    CHECK(reports[0].origin == me && reports[0].cause == MPIX_RECLAIM_UNREACHABLE);
    CHECK_RANGES(reports[0].ranges, {kCell, kCell, MPIX_RANGE_IN_DOUBT},
                 {2 * kCell, kCell, MPIX_RANGE_IN_DOUBT | MPIX_RANGE_REWRITTEN});
  } else if (me == kTarget) {
    await_cell(window, 2, 3);
    CHECK_MPI(window.write_epoch(kTarget, 2, 9));  // so the lock passed on, with no report
    cue("rewritten");
  }
}

CASE(answered_unlock_is_never_reported) {
  StagedWindow window;
  if (me == holder) {
    window.hold(kTarget);
    window.put(kTarget, 0, 1);
    CHECK_MPI(window.flush(kTarget));
    window.put(kTarget, 1, 2);
    CHECK_MPI(window.unlock(kTarget));
    inject(me);
  } else if (me == next) {
    sleep_for(await("fault") + kBound - now());
    wake(holder);
    await("back");
    sleep_for(2 * kQuiet);
    CHECK_EQ(take_over(window).size(), 0);
    CHECK_EQ(window.read(kTarget, 1), 2);
    CHECK_MPI(window.unlock(kTarget));
  } else if (me == kTarget) {
    await("woken");
    poll_until("the holder's fate", [] { return state_of(holder) != MPIX_RANK_UNREACHABLE; });
    cue("back");
  }
}

// The holder's machine freezes while its whole epoch waits behind the target's own. It is applied
// only under the assertions, since otherwise the target may have had news of it by a file.
CASE(expelled_rank_is_not_told_that_an_applied_epoch_lost_its_lock) {
  StagedWindow window;
  if (me == holder) {
    await("held");
    cue_call("asking");
    CHECK_CLASS(window.write_epoch(kTarget, 0, 7), MPIX_ERR_UNREACHABLE);
    cue("told");
    await("never");
  } else if (me == kTarget) {
    window.hold(kTarget);
    cue("held");
    await_blocked("asking");
    await_queued(holder);
    doom(holder);
    inject(holder, "freeze");
    CHECK_MPI(window.unlock(kTarget));
    await_failure(holder);
    check_cell_around_wake(window, number("asserts", 0) != 0 ? 7 : 0);
  }
}

// With no assertion, the epoch is applied at once. Its answer is lost, and then its machine
// freezes.
CASE(rank_expelled_after_its_epoch_was_applied_is_not_told_that_it_lost_its_lock) {
  StagedWindow window;
  if (me == holder) {
    CHECK_MPI(window.write_epoch(kTarget, 0, 1));
    lose_answers();
    CHECK_CLASS(window.write_epoch(kTarget, 0, 7), MPIX_ERR_UNREACHABLE);
    CHECK(cued("woken"));
    cue("told");
    await("never");
  } else if (me == kTarget) {
    await_cell(window, 0, 7);
    doom(holder);
    inject(holder, "freeze");
    await_failure(holder);
    check_cell_around_wake(window, 7);
  }
}

CASE(expelled_holder_that_unlocks_on_waking_has_lost_its_lock) {
  StagedWindow window;
  if (me == holder) {
    open_epoch(window);
    CHECK_MPI(window.flush(kTarget));
    window.put(kTarget, 0, 7);
    doom(me);
    inject(me, "freeze");
    CHECK_CLASS(close_epoch(window), MPIX_ERR_LOCK_LOST);
    cue("told");
    await("never");
  } else if (me == kTarget) {
    await_failure(holder);
    CHECK_EQ(window.reports(kTarget).size(), 1);
    wake(holder, "freeze");
    await("told");
  }
}

CASE(expelled_holder_that_counts_reports_has_lost_its_lock) {
  StagedWindow window;
  if (me == holder) {
    window.hold(kTarget);
    doom(me);
    inject(me, "freeze");
    await("woken");
    std::vector<Report> reports;
    CHECK_CLASS(window.try_reports(kTarget, &reports), MPIX_ERR_LOCK_LOST);
    CHECK_CLASS(window.unlock(kTarget), MPIX_ERR_LOCK_LOST);
    cue("told");
    await("never");
  } else if (me == kTarget) {
    await_failure(holder);
    wake(holder, "freeze");
    await("told");
  }
}
