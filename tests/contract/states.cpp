// The table "States of a rank", and the paragraphs below it.
#include <algorithm>

#include "stage.hpp"

using namespace test;

static constexpr double kExpelAfter = 5;  // what the tests pass to --expel-after

// The holder holds and the next rank waits, while rank `victim=` is away for two seconds.
CASE(short_absence_changes_nothing) {
  StagedWindow window;
  const int victim = static_cast<int>(number("victim", holder));
  if (me == holder) {
    window.hold(kTarget);
    cue("held");
    while (!cued("woken")) {
      CHECK_MPI(window.add(kTarget, 0, 1));
      CHECK_MPI(window.flush(kTarget));
      cue("additions", cued("additions") ? await("additions") + 1 : 1);
      sleep_for(0.01);
    }
    CHECK_MPI(window.unlock(kTarget));
  } else if (me == next) {
    await("held");
    CHECK_EQ(take_over(window).size(), 0);
    CHECK_EQ(window.read(kTarget, 0), await("additions"));
    CHECK_MPI(window.unlock(kTarget));
  } else if (me == kBystander) {
    await_queued(next);
    if (fault() == "suspend") return cue("suspend");
    sleep_for(inject(victim) + 2 - now());
    wake(victim);
  }
}

CASE(paused_holder_keeps_a_lock_that_nobody_wants) {
  StagedWindow window;
  if (me == holder) {
    window.hold(kTarget);
    CHECK_MPI(window.put(kTarget, 0, 1));
    inject(holder, "pause");
    CHECK_MPI(window.unlock(kTarget));
    CHECK_EQ(window.reports(kTarget).size(), 0);
  } else if (me == next) {
    await_stopped(holder, "pause");
    sleep_for(kBound + 1);
    wake(holder, "pause");
  }
}

CASE(paused_holder_loses_its_lock_when_someone_first_waits) {
  StagedWindow window;
  if (me == holder) {
    window.hold(kTarget);
    inject(holder, "pause");
    CHECK_CLASS(window.flush(kTarget), MPIX_ERR_LOCK_LOST);
    CHECK_CLASS(window.unlock(kTarget), MPIX_ERR_LOCK_LOST);
  } else if (me == next) {
    await_stopped(holder, "pause");
    sleep_for(kBound);
    const double asked = now();
    CHECK_EQ(take_over(window).size(), 1);
    CHECK_WITHIN(2, asked);  // less than any timeout may be, so no second one ran
    CHECK_MPI(window.unlock(kTarget));
    wake(holder, "pause");
  }
}

CASE(paused_targets_window_is_still_served) {
  StagedWindow window;
  Cell written = 0;
  if (me == holder) {
    const double struck = inject(kTarget, "pause");
    for (Cell found = 0; now() < struck + kBound + 1; sleep_for(0.05)) {
      CHECK_MPI(window.write_epoch(kTarget, 0, ++written));
      CHECK_MPI(window.read_epoch(kTarget, 0, &found));
      CHECK_EQ(found, written);
    }
    cue("written", static_cast<double>(written));
    wake(kTarget, "pause");
  } else if (me == kTarget) {
    const double expected = await("written");
    CHECK_EQ(window.peek(0), expected);
  }
}

CASE(unreachable_target_returns_intact) {
  StagedWindow window;
  if (me != holder) return (void)await("woken");
  Cell found = kUntouched;
  CHECK_MPI(window.write_epoch(kTarget, 0, 42));
  const double struck = inject(kTarget);
  CHECK_CLASS(window.read_epoch(kTarget, 0, &found), MPIX_ERR_UNREACHABLE);
  CHECK_WITHIN(kBound, struck);
  CHECK(window.failed().empty());
  sleep_for(number("longer", 0));
  const double back = wake(kTarget);
  // The first read's answer may come now, and must not land.
  Cell again = kUntouched;
  while (window.read_epoch(kTarget, 0, &again) != MPI_SUCCESS) {
    CHECK_WITHIN(kBound, back);
    sleep_for(0.01);
  }
  CHECK_WITHIN(kBound, back);
  CHECK_EQ(again, 42);
  CHECK_EQ(found, kUntouched);
}

// The next rank is struck while it waits, and the bystander waits behind it.
CASE(lost_waiter_loses_its_place) {
  StagedWindow window;
  if (me == holder) {
    window.hold(kTarget);
    cue("held");
    await_queued(kBystander);
    const double struck = inject(next);
    const double allowed = is_fatal(fault()) ? kLeavesWithin : kBound - 1;
    // News of a pause takes one way to ranks and another to locks, so it gets all that time.
    if (fault() == "pause") {
      sleep_for(struck + allowed - now());
    } else {
      CHECK(await("noticed") - struck < allowed);
    }
    CHECK_MPI(window.unlock(kTarget));
  } else if (me == kTarget) {
    await("fault");
    poll_until("news of the waiter", [] { return state_of(next) != MPIX_RANK_LIVE; });
    cue("noticed");
  } else if (me == next) {
    await("held");
    CHECK_MPI(window.lock(kTarget));
    CHECK_MPI(window.put(kTarget, 0, 666));
    cue("first");
    await("woken");
    CHECK_LOCK_LOST(window.unlock(kTarget));
    cue("told");
  } else if (me == kBystander) {
    await("first");
    await_queued(next);
    const auto reports = take_over(window);
    CHECK_WITHIN(kBound, await("fault"));
    CHECK_EQ(reports.size(), 0);
    wake(next);
    if (!is_fatal(fault())) await("told");
    CHECK_EQ(window.read(kTarget, 0), 0);
    CHECK_MPI(window.unlock(kTarget));
  }
}

// Ranks from 3 up hold or wait, and are struck together, each by the next fault in turn.
CASE(faults_together_cost_one_bound) {
  StagedWindow window;
  const char* kinds[] = {"pause", "freeze", "kill", "crash"};
  if (me >= 3) {
    CHECK_MPI(window.lock(kTarget));
    cue("asked." + std::to_string(me));
    await("granted");
    CHECK_CLASS(window.unlock(kTarget), MPIX_ERR_LOCK_LOST);
  } else if (me == next) {
    for (int rank = 3; rank < ranks; ++rank) await("asked." + std::to_string(rank));
    for (int rank = 3; rank < ranks; ++rank) await_queued(rank);
    const double struck = now();
    for (int rank = 3; rank < ranks; ++rank) inject(rank, kinds[rank % 4]);
    CHECK(!take_over(window).empty());
    CHECK_WITHIN(kBound, struck);
    CHECK_MPI(window.unlock(kTarget));
    cue("granted");
    for (int rank = 3; rank < ranks; ++rank) wake(rank, kinds[rank % 4]);
  }
}

// With `voter=dead`, the majority needs a machine whose only rank has been killed.
CASE(silent_machine_is_expelled) {
  StagedWindow window;
  if (option("voter", "") == "dead" && me == next) inject(next, "kill");
  if (option("voter", "") == "dead") await_failure(next);
  if (me == holder) {
    cue("ready");
    await("never");
  }
  if (me != kTarget) return;
  await("ready");
  doom(holder);
  const double struck = inject(holder, "freeze");
  await_failure(holder);
  cue("expelled");
  const double expel_after = number("expel_after", kExpelAfter);
  CHECK_MSG(now() - struck > expel_after - 1, "expelled after %.1f s", now() - struck);
  CHECK_WITHIN(expel_after + kBound, struck);
  CHECK_CLASS(window.write_epoch(holder, 0, 1), MPIX_ERR_PROC_FAILED);
  CHECK_EQ(std::ranges::count(window.failed(), holder), 1);
}

// Two machines of four fall silent, so neither half has a majority. They wake too late.
CASE(side_without_a_majority_expels_nobody) {
  StagedWindow window;
  if (me == holder) {
    window.hold(kTarget);
    cue("held");
    await("woken");
    CHECK_CLASS(window.unlock(kTarget), MPIX_ERR_UNREACHABLE);
  } else if (me == next) {
    await("held");
    const double struck = inject(holder, "freeze");
    inject(kBystander, "freeze");
    CHECK_EQ(take_over(window).size(), 1);
    CHECK_WITHIN(kBound, struck);
    CHECK_MPI(window.unlock(kTarget));
    CHECK_CLASS(MPI_Recv(nullptr, 0, MPI_BYTE, holder, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE),
                MPIX_ERR_UNREACHABLE);
    CHECK(now() - struck > kExpelAfter - 1);
    CHECK_WITHIN(kExpelAfter + kBound, struck);
    sleep_for(2);
    CHECK(window.failed().empty());
    wake(kBystander, "freeze");
    sleep_for(wake(holder, "freeze") + kBound - now());
    CHECK_CLASS(MPI_Ssend(nullptr, 0, MPI_BYTE, holder, 1, MPI_COMM_WORLD), MPIX_ERR_UNREACHABLE);
    for (const int rank : {holder, kBystander}) {
      CHECK_CLASS(window.write_epoch(rank, 0, 1), MPIX_ERR_UNREACHABLE);
    }
    CHECK_MPI(window.write_epoch(kTarget, 0, 1));
  }
  meet("together");
  if (me == holder) {
    CHECK_CLASS(MPI_Recv(nullptr, 0, MPI_BYTE, next, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE),
                MPIX_ERR_UNREACHABLE);
  }
  CHECK_CLASS(MPI_Barrier(MPI_COMM_WORLD), MPIX_ERR_UNREACHABLE);
  CHECK(window.failed().empty());
}

CASE(expelled_machine_wakes_to_no_effect) {
  StagedWindow window;
  if (me == holder) {
    MPI_File file = MPI_FILE_NULL;
    CHECK_MPI(MPI_File_open(MPI_COMM_SELF, "/dev/null", MPI_MODE_WRONLY, MPI_INFO_NULL, &file));
    const auto write = [&] { return MPI_File_write(file, "x", 1, MPI_CHAR, MPI_STATUS_IGNORE); };
    CHECK_MPI(write());
    await("saved");
    window.hold(kTarget);
    cue("held");
    await("woken");
    window.put(kTarget, 0, 666);
    CHECK_LOCK_LOST(window.flush(kTarget));
    CHECK_LOCK_LOST(window.unlock(kTarget));
    CHECK(MPI_Ssend(nullptr, 0, MPI_BYTE, next, 0, MPI_COMM_WORLD) != MPI_SUCCESS);
    CHECK(MPI_Barrier(MPI_COMM_WORLD) != MPI_SUCCESS);
    CHECK_CLASS(window.write_epoch(kTarget, 0, 666), MPIX_ERR_UNREACHABLE);  // for it lives
    if (fault() == "freeze") CHECK_CLASS(MPIX_Win_revoke(window.win), MPIX_ERR_UNREACHABLE);
    if (fault() == "freeze") {
      CHECK_CLASS(write(), MPIX_ERR_UNREACHABLE);
      CHECK_CLASS(MPI_File_delete("no such file", MPI_INFO_NULL), MPIX_ERR_UNREACHABLE);
    }
    CHECK_EQ(window.peek(0), 42);
    cue("told");
    await("never");
  } else if (me == next) {
    CHECK_MPI(window.write_epoch(holder, 0, 42));
    cue("saved");
    await("held");
    doom(holder);
    inject(holder);
    await_failure(holder);
    const double back = wake(holder);
    await("told");
    while (process_lives(holder)) {
      CHECK_WITHIN(10 + kBound, back);
      sleep_for(0.05);
    }
    CHECK_MSG(now() - back > 9, "ended after only %.1f s", now() - back);
    CHECK_EQ(take_over(window).size(), 1);
    CHECK_EQ(window.read(kTarget, 0), 0);
    CHECK_MPI(window.unlock(kTarget));
    CHECK(window.failed() == std::vector<int>{holder});
  }
}

// The test cuts the link between the holder's host and the target's, and no other.
CASE(one_of_a_pair_that_cannot_talk_is_expelled) {
  StagedWindow window;
  const double expel_after = number("expel_after", 0);
  if (me == holder) cue("cut");
  const double struck = await("severed");
  if (me == holder || me == kTarget) {
    CHECK_CLASS(window.write_epoch(me == holder ? kTarget : holder, 0, 1), MPIX_ERR_UNREACHABLE);
    CHECK_WITHIN(10 + 1, struck);
    cue("told." + std::to_string(me));
    if (await("expelled") == me) await("never");
  } else if (me == next) {
    await("told.0");
    await("told.1");
    int errors[2] = {MPI_SUCCESS, MPI_SUCCESS};
    while (errors[0] != MPIX_ERR_PROC_FAILED && errors[1] != MPIX_ERR_PROC_FAILED) {
      CHECK_WITHIN(expel_after + kBound, struck);
      sleep_for(0.05);
      for (const int rank : {0, 1}) errors[rank] = window.write_epoch(rank, 1, 1);
    }
    CHECK(now() - struck > expel_after - 1);
    sleep_for(2);
    CHECK_EQ(window.failed().size(), 1);
    doom(window.failed()[0]);
    cue("expelled", window.failed()[0]);
  }
}

// Under --hold-limit 1 or 0. With `busy=1` the holder keeps using its lock.
CASE(idle_holder_and_the_hold_limit) {
  StagedWindow window;
  const bool lost = number("lost", 0) != 0;
  if (me == holder) {
    window.hold(kTarget);
    cue("held");
    for (const double began = now(); lost ? !cued("granted") : now() < began + 4; sleep_for(0.05)) {
      if (number("busy", 0) != 0) window.read(kTarget, 0);
    }
    window.put(kTarget, 0, 1);
    CHECK_CLASS(window.unlock(kTarget), lost ? MPIX_ERR_LOCK_LOST : MPI_SUCCESS);
  } else if (me == next) {
    const double held = await("held");
    const auto reports = take_over(window);
    CHECK(now() - held > 0.9);
    cue("granted");
    CHECK_EQ(reports.size(), lost ? 1 : 0);
    if (lost) CHECK_EQ(reports[0].cause, MPIX_RECLAIM_HELD_TOO_LONG);
    CHECK_EQ(window.read(kTarget, 0), lost ? 0 : 1);
    CHECK_MPI(window.unlock(kTarget));
  }
}

CASE(deadlocked_program_gets_an_error) {
  StagedWindow window;
  int errors = 0;
  if (me == holder || me == next) {
    const int first = me == holder ? kTarget : kBystander;
    const int second = me == holder ? kBystander : kTarget;
    window.hold(first);
    cue("held." + std::to_string(first));
    await("held." + std::to_string(second));
    errors += window.write_epoch(second, 0, 1) != MPI_SUCCESS;
    errors += window.unlock(first) != MPI_SUCCESS;
  }
  CHECK_MPI(MPI_Allreduce(MPI_IN_PLACE, &errors, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD));
  CHECK(errors > 0);
}

// The owner holds its own window, or the holder a shared one. With fault=idle it merely sits there.
CASE(lock_with_direct_stores_is_never_reclaimed) {
  StagedWindow window;
  const int owner = option("window", "") == "shared" ? holder : kTarget;
  if (me == owner) {
    window.hold(kTarget);
    cue("held");
    await("refused");
    CHECK_MPI(window.put(kTarget, 0, 1));
    CHECK_MPI(window.unlock(kTarget));
    cue("released");
  } else if (me == next) {
    await("held");
    const double struck = fault() == "idle" ? now() : inject(owner);
    CHECK_CLASS(window.write_epoch(kTarget, 1, 666), MPIX_ERR_UNREACHABLE);
    CHECK_WITHIN(kBound, struck);
    cue("refused");
    if (fault() != "idle") wake(owner);
    await("released");
    CHECK_EQ(take_over(window).size(), 0);
    CHECK_EQ(window.read(kTarget, 0), 1);
    CHECK_EQ(window.read(kTarget, 1), 0);
    CHECK_MPI(window.unlock(kTarget));
  }
}
