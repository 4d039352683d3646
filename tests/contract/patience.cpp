// Jobs in which no rank has an error handler on a window: they wait out pauses and silences.
#include "stage.hpp"

using namespace test;

namespace {

constexpr double kAbsence = 6;  // seconds; past every bound of a job that has a handler

// The holder is away with the lock, and the next holder has asked for it.
void be_absent_with_lock(Window& window) {
  if (me == holder) {
    window.hold(kTarget);
    window.put(kTarget, 0, 1);
    cue("held");
    await("woken");
  } else if (me == kBystander) {
    await("held");
    inject(holder);
  } else {
    await("fault");
  }
}

// Counting while the lock is still pending would be an MPIX_Win_ call, and end the wait.
std::vector<Report> reports_once_granted(const Window& window) {
  CHECK_MPI(window.lock(kTarget));
  int flag = 0;  // a probe waits for the grant
  CHECK_MPI(MPI_Iprobe(me, 0, MPI_COMM_WORLD, &flag, MPI_STATUS_IGNORE));
  return window.reports(kTarget);
}

}  // namespace

CASE(absent_holder_keeps_its_lock) {
  StagedWindow window;
  be_absent_with_lock(window);
  if (me == holder) {
    window.put(kTarget, 1, 2);
    CHECK_MPI(window.unlock(kTarget));
  } else if (me == next) {
    CHECK_EQ(reports_once_granted(window).size(), 0);
    CHECK_EQ(window.read(kTarget, 0) + window.read(kTarget, 1), 3);
    CHECK_MPI(window.unlock(kTarget));
  } else if (me == kBystander) {
    sleep_for(kAbsence);
    wake(holder);
  }
}

CASE(calls_wait_for_a_silent_target) {
  StagedWindow window;
  if (me == holder) window.hold(kTarget);
  meet("held");
  if (me == kBystander) {
    inject(kTarget);
    sleep_for(kAbsence);
    wake(kTarget);
  } else if (me == holder) {
    await("fault");
    window.put(kTarget, 0, 1);
    CHECK_MPI(window.unlock(kTarget));
  } else if (me == next) {
    sleep_for(await("fault") + kBound - now());  // it begins when the silence is known
    CHECK_EQ(reports_once_granted(window).size(), 0);
    CHECK_EQ(window.read(kTarget, 0), 1);
    CHECK_MPI(window.unlock(kTarget));
  }
}

// What ends the wait is the bystander's handler, its MPIX_Win_ `call`, or the hold `limit`.
CASE(patience_ends) {
  StagedWindow window;
  const std::string by = option("by", "handler");
  const bool by_bystander = by != "limit";
  be_absent_with_lock(window);
  if (me == holder) {
    MPI_Win_set_errhandler(window.win, MPI_ERRORS_RETURN);
    CHECK_LOCK_LOST(window.unlock(kTarget));
  } else if (me == next) {
    const std::vector<Report> reports = reports_once_granted(window);
    CHECK(now() - await("fault") >= kAbsence);
    // The limit runs from the wait, and not from when the silence is known, 3.6 s later.
    CHECK_WITHIN(kAbsence + (by_bystander ? kBound : 3), await("fault"));
    CHECK(reports.size() == 1 && reports[0].origin == holder);
    if (by_bystander) CHECK_EQ(reports[0].cause, cause_of(fault()));
    CHECK_MPI(window.unlock(kTarget));
    wake(holder);
  } else if (me == kBystander && by_bystander) {
    sleep_for(kAbsence);
    int error = MPI_SUCCESS;
    CHECK_MPI(by == "call" ? MPIX_Win_target_error(window.win, kTarget, &error)
                           : MPI_Win_set_errhandler(window.win, MPI_ERRORS_RETURN));
  }
}
