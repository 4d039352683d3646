// The table "Error classes", and the paragraphs below it.
#include <algorithm>

#include "stage.hpp"

using namespace test;

static int expected_error() {
  const std::map<std::string, int> classes = {{"proc_failed", MPIX_ERR_PROC_FAILED},
                                              {"unreachable", MPIX_ERR_UNREACHABLE},
                                              {"lock_lost", MPIX_ERR_LOCK_LOST},
                                              {"lock_reclaimed", MPIX_ERR_LOCK_RECLAIMED}};
  return classes.at(option("error", ""));
}

// Leaves the next rank in an epoch that is bound to end in `error`, and has not been told so.
static void arrange_error(Window& window, int error) {
  if (error == MPIX_ERR_LOCK_RECLAIMED) {
    leave_report(window);
    if (me == next) CHECK_MPI(window.lock(kTarget));
  } else if (me == next) {
    window.hold(kTarget);
    cue("held");
    await("arranged");
  } else if (me == kBystander) {
    await("held");
    if (error == MPIX_ERR_PROC_FAILED) {
      inject(kTarget, "kill");
      await_failure(kTarget);
    } else if (error == MPIX_ERR_UNREACHABLE) {
      inject(kTarget, "freeze");
    } else {
      inject(next, "pause");
      take_over(window);
      CHECK_MPI(MPIX_Win_repaired(window.win, kTarget));
      CHECK_MPI(window.unlock(kTarget));
      wake(next, "pause");
    }
    cue("arranged");
  }
}

// Reads, completes the read by the call that `by=` names, and returns the first error.
static int read_and_complete(const Window& window, Cell* value) {
  const std::string by = option("by", "flush");
  if (by == "wait") {
    MPI_Request request = MPI_REQUEST_NULL;
    const int code = MPI_Rget(value, 1, MPI_INT64_T, kTarget, window.at(kTarget, 0), 1, MPI_INT64_T,
                              window.win, &request);
    return code != MPI_SUCCESS ? code : MPI_Wait(&request, MPI_STATUS_IGNORE);
  }
  window.get(kTarget, 0, value);
  if (by == "flush_local") return MPI_Win_flush_local(kTarget, window.win);
  if (by == "flush_all") return MPI_Win_flush_all(window.win);
  if (by == "flush_local_all") return MPI_Win_flush_local_all(window.win);
  return window.flush(kTarget);
}

CASE(error_ends_the_epoch) {
  StagedWindow window;
  const int error = expected_error();
  arrange_error(window, error);
  if (me != next) return (void)await("finished");
  Cell value = kUntouched;
  CHECK_CLASS(read_and_complete(window, &value), error);
  CHECK_CLASS(window.put(kTarget, 2, 666), error);
  CHECK_CLASS(window.get(kTarget, 0, &value), error);
  CHECK_CLASS(window.flush(kTarget), error);
  CHECK_CLASS(MPI_Win_flush_local(kTarget, window.win), error);
  CHECK_EQ(window.target_error(kTarget), error);
  if (error == MPIX_ERR_UNREACHABLE) sleep_for(wake(kTarget, "freeze") + kBound - now());
  CHECK_CLASS(window.add(kTarget, 2, 666), error);
  CHECK_CLASS(window.unlock(kTarget), error);
  CHECK_EQ(window.target_error(kTarget), error);
  CHECK_CLASS(window.unlock(kTarget), MPI_ERR_RMA_SYNC);
  if (error == MPIX_ERR_PROC_FAILED) {
    CHECK_CLASS(window.write_epoch(kTarget, 2, 1), error);
  } else {
    CHECK_EQ(take_over(window).size(), error == MPIX_ERR_LOCK_LOST ? 0 : 1);
    CHECK_EQ(window.read(kTarget, 2), 0);
    CHECK_MPI(window.unlock(kTarget));
    CHECK_EQ(window.target_error(kTarget), MPI_SUCCESS);
  }
  CHECK_EQ(value, kUntouched);
  cue("finished");
}

// `by=` names a flush or the unlock, and there is nothing for it to complete.
CASE(empty_flush_and_unlock_still_ask_the_target) {
  StagedWindow window;
  const int error = expected_error();
  arrange_error(window, error);
  if (me != next) return (void)await("finished");
  if (option("by", "") == "flush") CHECK_CLASS(window.flush(kTarget), error);
  CHECK_CLASS(window.unlock(kTarget), error);
  if (error == MPIX_ERR_UNREACHABLE) wake(kTarget, "freeze");
  cue("finished");
}

// The holder gives up on a frozen target with writes on their way. The next rank, or with `own=1`
// the target itself, then writes as early as it can.
CASE(abandoned_writes_never_land_on_later_ones) {
  StagedWindow window;
  const bool granted = number("granted", 0) != 0;
  if (me == holder) {
    if (granted) window.hold(kTarget);
    inject(kTarget);
    if (!granted) CHECK_MPI(window.lock(kTarget));
    window.put(kTarget, 0, 666);
    window.add(kTarget, 1, 1);
    CHECK_CLASS(window.unlock(kTarget), MPIX_ERR_UNREACHABLE);
    cue("abandoned");
    wake(kTarget);
  } else if (me == (number("own", 0) != 0 ? kTarget : next)) {
    await("abandoned");
    Cell first = -1;
    const auto write = [&] {
      window.put(kTarget, 0, 2);
      window.get(kTarget, 1, &first);
    };
    while (window.epoch(kTarget, write) != MPI_SUCCESS) sleep_for(0.001);
    CHECK_WITHIN(kBound, await("woken"));
    sleep_for(await("woken") + kBound - now());
    const auto reports = take_over(window);
    CHECK_EQ(window.read(kTarget, 0), 2);
    CHECK_EQ(window.read(kTarget, 1), first);
    CHECK(first == 0 || first == 1);
    CHECK_MPI(window.unlock(kTarget));
    if (!granted || first == 1) return;
    CHECK_EQ(reports.size(), 1);
    CHECK_EQ(reports[0].origin, holder);
    CHECK_EQ(reports[0].cause, MPIX_RECLAIM_UNREACHABLE);
  }
}

CASE(one_death_does_not_fail_every_flush_all) {
  StagedWindow window;
  if (me == holder) {
    CHECK_MPI(
        MPI_Win_lock_all(static_cast<int>(number("nocheck", 0)) * MPI_MODE_NOCHECK, window.win));
    for (int rank = 0; rank < ranks; ++rank) CHECK_MPI(window.put(rank, 0, 1));
    CHECK_MPI(MPI_Win_flush_all(window.win));
    inject(kTarget);
    await_failure(kTarget);
    CHECK_MPI(window.put(next, 0, 2));
    CHECK_MPI(MPI_Win_flush_all(window.win));

    window.put(kTarget, 0, 3);
    CHECK_MPI(window.put(next, 0, 3));
    CHECK_CLASS(MPI_Win_flush_all(window.win), MPIX_ERR_PROC_FAILED);
    CHECK_EQ(window.target_error(kTarget), MPIX_ERR_PROC_FAILED);
    CHECK_EQ(window.target_error(next), MPI_SUCCESS);
    CHECK_EQ(window.read(next, 0), 3);
    CHECK_MPI(MPI_Win_flush_all(window.win));

    CHECK_CLASS(window.put(kTarget, 0, 4), MPIX_ERR_PROC_FAILED);  // refused, and so a use
    CHECK_MPI(window.put(next, 0, 4));
    CHECK_CLASS(MPI_Win_unlock_all(window.win), MPIX_ERR_PROC_FAILED);
    CHECK_EQ(window.target_error(kTarget), MPIX_ERR_PROC_FAILED);
    CHECK_EQ(window.target_error(next), MPI_SUCCESS);

    CHECK_MPI(MPI_Win_lock_all(0, window.win));
    CHECK_EQ(window.read(next, 0), 4);
    CHECK_MPI(MPI_Win_unlock_all(window.win));
    cue("finished");
  }
  await("finished");
}

// Makes the call that `call=` names, which needs both the holder and the target. Each leaves 1 in
// the target's cell 0 or in `value`.
static int call_together(Window& window) {
  const std::string call = option("call", "");
  int value = me == holder;
  int code = MPI_SUCCESS;
  if (call == "allreduce") {
    code = MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  } else if (call == "fence") {
    if (me == holder) window.put(kTarget, 0, 1);
    code = MPI_Win_fence(0, window.win);
  } else if (me != holder && me != kTarget) {
    return MPI_SUCCESS;
  } else if (call == "message") {
    code = me == holder
               ? MPI_Ssend(&value, 1, MPI_INT, kTarget, 0, MPI_COMM_WORLD)
               : MPI_Recv(&value, 1, MPI_INT, holder, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  } else {
    MPI_Group peer = group_of(me == holder ? kTarget : holder);
    code = me == holder ? MPI_Win_start(peer, 0, window.win) : MPI_Win_post(peer, 0, window.win);
    MPI_Group_free(&peer);
    if (code != MPI_SUCCESS) return code;
    if (me == holder) window.put(kTarget, 0, 1);
    code = me == holder ? MPI_Win_complete(window.win) : MPI_Win_wait(window.win);
  }
  if (me == kTarget && code == MPI_SUCCESS) CHECK_EQ(value + window.peek(0), 1);
  return code;
}

CASE(two_sided_calls_ride_out_silence) {
  StagedWindow window;
  const int victim = static_cast<int>(number("victim", holder));
  if (option("call", "") == "fence") CHECK_MPI(MPI_Win_fence(0, window.win));
  meet("open");
  if (me == kBystander) {
    sleep_for(inject(victim) + kBound + 1 - now());
    wake(victim);
  }
  await("fault");
  CHECK_MPI(call_together(window));
}

CASE(two_sided_calls_fail_with_their_peer) {
  StagedWindow window;
  const int victim = static_cast<int>(number("victim", holder));
  if (option("call", "") == "fence") CHECK_MPI(MPI_Win_fence(0, window.win));
  meet("open");
  if (victim == holder && option("call", "") == "fence") {
    if (me == holder) window.put(kTarget, 1, 1);
    if (me == kTarget) await_cell(window, 1, 1);
  }
  if (me == victim) {
    await_waiting(victim == holder ? kTarget : holder);
    inject(me);
  }
  const int code = call_together(window);
  if (me == holder || me == kTarget) {
    CHECK_CLASS(code, MPIX_ERR_PROC_FAILED);
    CHECK_WITHIN(kBound, await("fault"));
    MPI_Group group = MPI_GROUP_NULL;
    CHECK_MPI(MPIX_Comm_get_failed(MPI_COMM_WORLD, &group));
    CHECK(world_ranks_of(group) == std::vector<int>{victim});
    CHECK(window.failed() == std::vector<int>{victim});
    CHECK_EQ(window.reports(me).size(), 0);
  }
}

// The holder holds, the next rank waits for the lock and the target waits in a fence.
CASE(revoke_ends_every_wait_on_a_window) {
  StagedWindow window;
  if (me == holder) {
    window.hold(kTarget);
    cue("held");
    await("released.0");
    await("released.2");
    window.put(kTarget, 0, 1);
    CHECK_CLASS(window.unlock(kTarget), MPIX_ERR_REVOKED);
  } else if (me == kBystander) {
    await_queued(next);
    await_waiting(kTarget);
    CHECK_MPI(MPIX_Win_revoke(window.win));
  } else {
    await("held");
    CHECK_CLASS(me == next ? window.write_epoch(kTarget, 0, 1) : MPI_Win_fence(0, window.win),
                MPIX_ERR_REVOKED);
    cue("released." + std::to_string(me));
  }
  CHECK_CLASS(window.write_epoch(kBystander, 0, 1), MPIX_ERR_REVOKED);
  barrier();
}
