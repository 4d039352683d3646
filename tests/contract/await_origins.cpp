// MPIX_Win_await_origins.
#include <array>

#include "stage.hpp"

using namespace test;

namespace {

// Each origin writes the cell with its own number. Returns the error, and counts the calls.
struct Waiter {
  int await(std::vector<int> late, Cell value) {
    for (;; ++calls) {
      std::erase_if(late, [&](int origin) { return window.peek(origin) >= value; });
      if (late.empty()) return MPI_SUCCESS;
      if (const int error = once(late)) return error;
    }
  }
  int once(const std::vector<int>& origins) {
    const auto count = static_cast<int>(origins.size());
    return MPIX_Win_await_origins(window.win, count, origins.data(), &events);
  }

  const Window& window;
  MPI_Count events = 0;
  int calls = 0;
};

// Even a wait that nobody ends looks again after this long.
constexpr double kLooksAgainAfter = 0.4;

}  // namespace

CASE(last_origin_wakes_the_sleeper) {
  constexpr int kRounds = 30;
  StagedWindow window;
  Waiter waiter{window};
  double late = 0;
  const double began = now();
  for (int round = 1; round <= kRounds; ++round) {
    const auto name = [&](const char* what, int rank) {
      return what + std::to_string(rank) + "." + std::to_string(round);
    };
    if (me == kTarget) {
      cue_call(name("awaiting", kTarget));
      CHECK_MPI(waiter.await({1, 2, 3}, round));
      late += now() - await(name("writes", 3));
      continue;
    }
    if (me > 1) await(name("wrote", me - 1));
    await_blocked(name("awaiting", kTarget));
    cue(name("writes", me));
    CHECK_MPI(window.write_epoch(kTarget, me, round));
    cue(name("wrote", me));
  }
  CHECK_MSG(late < kRounds * kLooksAgainAfter / 2, "slept %.1f s too long", late);
  // Origins of the last round may count once more, if they wrote after its last call.
  const double most = 1.5 * kRounds + (now() - began) / kLooksAgainAfter;
  CHECK_MSG(waiter.calls <= most, "woke %d times", waiter.calls);
  meet("played");
}

CASE(wait_for_a_dead_origin_fails) {
  StagedWindow window;
  Waiter waiter{window};
  if (me == holder) {
    CHECK_MPI(window.write_epoch(kTarget, holder, 1));
    await_blocked("awaiting");
    inject(holder);
  } else if (me == next) {
    await("failed");
    CHECK_MPI(window.write_epoch(kTarget, next, 1));
  } else if (me == kTarget) {
    CHECK_MPI(waiter.await({holder}, 1));
    cue_call("awaiting");
    CHECK_CLASS(waiter.await({next, holder}, 2), MPIX_ERR_PROC_FAILED);
    CHECK_WITHIN(kBound, await("fault"));
    CHECK_CLASS(waiter.await({holder}, 2), MPIX_ERR_PROC_FAILED);
    cue("failed");
    CHECK_MPI(waiter.await({next, holder}, 1));
  }
}

CASE(write_of_an_origin_that_then_died_is_no_failure) {
  StagedWindow window;
  Waiter waiter{window};
  if (me == kTarget) CHECK_MPI(waiter.once({holder}));
  meet("watching");
  if (me == holder) {
    CHECK_MPI(window.write_epoch(kTarget, holder, 1));
    inject(holder);
  } else if (me == kTarget) {
    await_failure(holder);
    CHECK_MPI(waiter.once({holder}));
    CHECK_EQ(window.peek(holder), 1);
  }
}

CASE(other_writes_end_a_wait_for_origins) {
  StagedWindow window;
  if (me == kTarget) {
    Waiter waiter{window};
    cue_call("awaiting");
    while (window.peek(next) == 0) CHECK_MPI(waiter.once({holder}));
  } else if (me == next) {
    await_blocked("awaiting");
    CHECK_MPI(window.write_epoch(kTarget, next, 1));
  }
  meet("woken");
}

CASE(wait_for_origins_lasts_until_unlocks_are_answered) {
  StagedWindow window;
  if (me == holder) window.hold(kTarget);
  meet("held");
  if (me == holder) {
    await_queued(next);
    await_blocked("awaiting");
    cue("unlocking");
    CHECK_MPI(window.unlock(kTarget));
  } else if (me == next) {
    Waiter waiter{window};
    CHECK_MPI(waiter.once({}));
    CHECK_MPI(window.lock(kTarget));
    CHECK_MPI(window.put(kTarget, next, 1));
    CHECK_MPI(MPIX_Win_unlock_begin(kTarget, window.win));
    cue_call("awaiting");
    CHECK_MPI(waiter.once({MPI_PROC_NULL}));
    CHECK(cued("unlocking"));
    CHECK_MPI(window.unlock(kTarget));
  }
  meet("answered");
}

// The target may be waiting for what was refused, before it writes in turn.
CASE(failed_unlock_ends_a_wait_for_origins) {
  StagedWindow window;
  leave_report(window);
  if (me == next) {
    await_failure(holder);
    Waiter waiter{window};
    CHECK_MPI(window.lock(kTarget));
    window.put(kTarget, next, 1);
    CHECK_MPI(MPIX_Win_unlock_begin(kTarget, window.win));
    while (window.target_error(kTarget) == MPI_SUCCESS) CHECK_MPI(waiter.once({kTarget}));
    for (int again = 0; again < 3; ++again) CHECK_MPI(waiter.once({kTarget}));
    CHECK_CLASS(window.unlock(kTarget), MPIX_ERR_LOCK_RECLAIMED);
    cue("returned");
  }
  await("returned");
}

CASE(wait_for_origins_checks_its_arguments_and_hears_of_revocation) {
  StagedWindow window;
  Waiter waiter{window};
  CHECK_CLASS(waiter.once({ranks}), MPI_ERR_RANK);
  CHECK_CLASS(waiter.once({MPI_ANY_SOURCE}), MPI_ERR_RANK);
  CHECK_CLASS(MPIX_Win_await_origins(window.win, -1, &me, &waiter.events), MPI_ERR_COUNT);
  CHECK_CLASS(MPIX_Win_await_origins(window.win, 1, nullptr, &waiter.events), MPI_ERR_ARG);
  meet("checked");
  if (me == holder) {
    await_blocked("awaiting");
    CHECK_MPI(MPIX_Win_revoke(window.win));
  } else if (me == kTarget) {
    cue_call("awaiting");
    CHECK_CLASS(waiter.await({holder, next}, 1), MPIX_ERR_REVOKED);
  }
  meet("revoked");
}
