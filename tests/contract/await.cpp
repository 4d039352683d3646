// MPIX_Comm_rank_state, MPIX_Win_await and MPIX_Win_unlock_begin.
#include <array>
#include <ctime>

#include "stage.hpp"

using namespace test;

static std::string awaiting(int rank) { return "awaiting." + std::to_string(rank); }

// Returns how often it woke.
template <class Ready>
static int await_that(const Window& window, Ready ready) {
  int wakes = 0;
  for (MPI_Count events = 0; !ready(); ++wakes) CHECK_MPI(MPIX_Win_await(window.win, &events));
  return wakes;
}

// Writes cell 0 in the way that `how=` names.
static void write(Window& window, int target, Cell value) {
  const std::string how = option("how", "unlock");
  if (how == "unlock") {
    CHECK_MPI(window.write_epoch(target, 0, value));
  } else if (how == "accumulate") {
    CHECK_MPI(window.epoch(
        target, [&] { window.add(target, 0, 1); }, MPI_LOCK_SHARED));
  } else if (how == "store") {
    MPI_Aint size = 0;
    int unit = 0;
    volatile Cell* cells = nullptr;
    CHECK_MPI(MPI_Win_shared_query(window.win, target, &size, &unit, &cells));
    CHECK_MPI(window.epoch(target, [&] { *cells = value; }));
  } else {
    CHECK_MPI(window.put(target, 0, value));
    CHECK_MPI(window.flush(target));
  }
}

// Nothing else ever wakes either rank, so one lost wake-up hangs them both.
CASE(writes_go_back_and_forth) {
  StagedWindow window;
  const bool stays_open = option("how", "unlock") == "flush";
  if (stays_open) CHECK_MPI(MPI_Win_lock_all(0, window.win));
  const int other = me == kTarget ? holder : kTarget;
  for (Cell round = 1; round <= 300 && (me == kTarget || me == holder); ++round) {
    const bool finds_sleeper = round % 100 == 0;
    for (const int writer : {holder, kTarget}) {
      const std::string turn = awaiting(me == writer ? other : me) + "." + std::to_string(round);
      if (me == writer) {
        if (finds_sleeper) await_blocked(turn);
        write(window, other, round);
      } else {
        if (finds_sleeper) cue_call(turn);
        await_that(window, [&] { return window.peek(0) == round; });
      }
    }
  }
  meet("played");
  if (stays_open) CHECK_MPI(MPI_Win_unlock_all(window.win));
}

CASE(sleeper_is_left_alone) {
  StagedWindow window;
  StagedWindow busy;
  if (me == kTarget) {
    const auto seconds_used = [] { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; };
    const double before = seconds_used();
    cue_call(awaiting(me));
    CHECK(await_that(window, [&] { return window.peek(0) == 1; }) <= 2);
    CHECK_MSG(seconds_used() - before < 0.1, "used %.3f s", seconds_used() - before);
  } else if (me == holder) {
    await_blocked(awaiting(kTarget));
    for (const double start = now(); now() < start + 1; sleep_for(0.001)) {
      Cell value = 0;
      CHECK_MPI(busy.write_epoch(kTarget, 0, 1));
      CHECK_MPI(window.read_epoch(kTarget, 0, &value));
    }
    CHECK_MPI(window.write_epoch(kTarget, 0, 1));
  }
  meet("woken");
}

// The victim has never talked to the others, and holds nothing.
CASE(every_rank_learns_of_a_fault) {
  StagedWindow window;
  const int expected = is_fatal(fault())    ? MPIX_RANK_FAILED
                       : fault() == "pause" ? MPIX_RANK_PAUSED
                                            : MPIX_RANK_UNREACHABLE;
  for (int rank = 0; rank < 4; ++rank) CHECK_EQ(state_of(rank), MPIX_RANK_LIVE);
  meet("looked");
  if (me == holder) {
    inject(holder);
    await("woken");
    return;
  }
  await_that(window, [&] { return state_of(holder) != MPIX_RANK_LIVE; });
  CHECK_WITHIN(kBound, await("fault"));
  CHECK_EQ(state_of(holder), expected);
  if (is_fatal(fault())) return;
  CHECK(now() - await("fault") > 2);
  cue("seen" + std::to_string(me));
  if (me == kBystander) {
    for (const int rank : {kTarget, next}) await("seen" + std::to_string(rank));
    wake(holder);
  }
  await_that(window, [&] { return state_of(holder) == MPIX_RANK_LIVE; });
  CHECK_WITHIN(kBound, await("woken"));
}

CASE(revocation_ends_a_wait) {
  StagedWindow window;
  MPI_Comm comm = MPI_COMM_NULL;
  CHECK_MPI(MPI_Comm_dup(MPI_COMM_WORLD, &comm));
  meet("duplicated");
  if (me == holder) {
    for (const int rank : {kTarget, next, kBystander}) await_blocked(awaiting(rank));
    CHECK_MPI(MPIX_Comm_revoke(comm));
  }
  cue_call(awaiting(me));
  await_that(window, [&] {
    int revoked = 0;
    CHECK_MPI(MPIX_Comm_is_revoked(comm, &revoked));
    return revoked != 0;
  });
  meet("heard");
  if (me == holder) CHECK_MPI(MPIX_Win_revoke(window.win));
  int error = MPI_SUCCESS;
  for (MPI_Count events = 0; error == MPI_SUCCESS;) error = MPIX_Win_await(window.win, &events);
  CHECK_CLASS(error, MPIX_ERR_REVOKED);
  int state = 0;
  CHECK_CLASS(MPIX_Comm_rank_state(MPI_COMM_WORLD, 4, &state), MPI_ERR_RANK);
  CHECK_MPI(MPI_Comm_free(&comm));
}

// Each locks both its neighbours and itself, which deadlocks unless a begun unlock lets go.
CASE(epochs_whose_unlock_has_begun_overlap) {
  StagedWindow window;
  const std::array targets{(me + 1) % ranks, (me + ranks - 1) % ranks, me};
  for (int round = 0; round < 200; ++round) {
    for (const int target : targets) {
      CHECK_MPI(window.lock(target));
      CHECK_MPI(window.add(target, 0, 1));
      CHECK_MPI(MPIX_Win_unlock_begin(target, window.win));
    }
    CHECK_CLASS(window.add(targets[0], 0, 1), MPI_ERR_RMA_SYNC);
    for (const int target : targets) CHECK_MPI(window.unlock(target));
  }
  meet("added");
  CHECK_EQ(window.peek(0), 600);
  CHECK_CLASS(MPIX_Win_unlock_begin(me, window.win), MPI_ERR_RMA_SYNC);
}

CASE(unlock_gives_the_error_of_a_begun_one) {
  StagedWindow window;
  leave_report(window);
  if (me != next) return;
  await_failure(holder);
  CHECK_MPI(window.lock(kTarget));
  window.put(kTarget, 0, 1);
  CHECK_MPI(MPIX_Win_unlock_begin(kTarget, window.win));
  CHECK_CLASS(window.unlock(kTarget), MPIX_ERR_LOCK_RECLAIMED);
  Cell value = -1;
  CHECK_MPI(window.read_epoch(kTarget, 0, &value));
  CHECK_EQ(value, 0);
}
