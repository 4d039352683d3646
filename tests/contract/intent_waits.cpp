// Waits for an intent, where faults, threads and limits meet them.
#include <atomic>
#include <thread>

#include "stage.hpp"

using namespace test;

// MPI_Win_flush_all has answered for the first target, but its lock still guards the second read.
CASE(an_overtaken_reader_sees_no_half_update) {
  StagedWindow window;
  if (me == holder) {
    Cell first = kUntouched;
    Cell second = kUntouched;
    CHECK_MPI(MPI_Win_lock_all(0, window.win));
    CHECK_MPI(window.get(kTarget, 0, &first));
    CHECK_MPI(MPI_Win_flush_all(window.win));
    cue("read");
    await("woken");
    poll_until("contact", [] { return state_of(kBystander) == MPIX_RANK_LIVE; });
    window.get(kBystander, 0, &second);
    const int error = MPI_Win_unlock_all(window.win);
    CHECK_MSG(error != MPI_SUCCESS, "read %ld and %ld", first, second);
    CHECK_LOCK_LOST(error);
    int at_first = MPI_ERR_OTHER;
    CHECK_MPI(MPIX_Win_target_error(window.win, kTarget, &at_first));
    CHECK_EQ(at_first, MPI_SUCCESS);  // nothing there is to be redone
  } else if (me == next) {
    await("read");
    inject(holder);
    take_over(window);
    window.hold(kBystander);
    for (const int target : {kTarget, kBystander}) CHECK_MPI(window.put(target, 0, 1));
    for (const int target : {kTarget, kBystander}) CHECK_MPI(window.unlock(target));
    wake(holder);
  }
}

namespace {

void read_first_target(Window& window) {
  Cell first = kUntouched;
  CHECK_MPI(MPI_Win_lock_all(0, window.win));
  CHECK_MPI(window.get(kTarget, 0, &first));
  CHECK_MPI(MPI_Win_flush_all(window.win));
  cue("read");
}

// The call that `by=` names must fail, and say that only the second target's work is to be redone.
void fail_at_second_target(Window& window) {
  const std::string by = option("by", "");
  if (by == "flush") CHECK_CLASS(window.flush(kBystander), MPIX_ERR_LOCK_LOST);
  if (by == "flush_all") CHECK_CLASS(MPI_Win_flush_all(window.win), MPIX_ERR_LOCK_LOST);
  CHECK_LOCK_LOST(MPI_Win_unlock_all(window.win));
  CHECK_EQ(window.target_error(kTarget), MPI_SUCCESS);
  CHECK_LOCK_LOST(window.target_error(kBystander));
  cue("failed");
}

void finish_update(Window& window) {
  for (const int target : {kTarget, kBystander}) CHECK_MPI(window.put(target, 0, 1));
  for (const int target : {kTarget, kBystander}) CHECK_MPI(window.unlock(target));
}

// Returns whether the reader's write was applied. If so, it must be safe to roll back.
bool check_unsaved(Window& window) {
  await("failed");
  CHECK_MPI(window.lock(kBystander));
  const std::vector<Report> reports = window.reports(kBystander);
  const Cell written = window.read(kBystander, 1);
  CHECK_EQ(std::ssize(reports), written);
  if (written != 0) CHECK_RANGES(reports[0].ranges, {kCell, kCell, 0});
  CHECK_MPI(window.unlock(kBystander));
  return written != 0;
}

}  // namespace

CASE(an_overtaken_reader_saves_nothing_at_a_new_target) {
  StagedWindow window;
  if (me == holder) {
    Cell second = kUntouched;
    read_first_target(window);
    await("woken");
    poll_until("contact", [] { return state_of(kBystander) == MPIX_RANK_LIVE; });
    window.get(kBystander, 0, &second);
    window.add(kBystander, 1, 1);
    fail_at_second_target(window);
  } else if (me == next) {
    await("read");
    inject(holder);
    take_over(window);
    window.hold(kBystander);
    finish_update(window);
    wake(holder);
    CHECK(!check_unsaved(window) || fault() != "pause");
  }
}

// The reader still has its first lock when it asks for the second, and loses it in the queue.
CASE(a_reader_that_loses_a_lock_before_its_next_grant_saves_nothing) {
  StagedWindow window;
  if (me == holder) {
    Cell second = kUntouched;
    read_first_target(window);
    await_blocked("asking");
    CHECK_MPI(window.get(kBystander, 0, &second));
    CHECK_MPI(window.add(kBystander, 1, 1));
    fail_at_second_target(window);
  } else if (me == next) {
    await("read");
    window.hold(kBystander);
    {
      const std::jthread keeps_in_use([&](const std::stop_token& stop) {
        for (; !stop.stop_requested(); sleep_for(0.02)) window.read(kBystander, 0);
      });
      cue_call("asking");
      take_over(window);
    }
    finish_update(window);
    CHECK(check_unsaved(window));
  }
}

// Without a writer, the loss of a target that was flushed fails no later read.
CASE(a_reader_outlives_a_target_that_it_has_flushed) {
  StagedWindow window;
  if (me == holder) {
    Cell value = kUntouched;
    CHECK_MPI(MPI_Win_lock_all(0, window.win));
    CHECK_MPI(window.get(kTarget, 0, &value));
    CHECK_MPI(MPI_Win_flush_all(window.win));
    inject(kTarget);
    poll_until("its loss", [] { return state_of(kTarget) != MPIX_RANK_LIVE; });
    CHECK_MPI(window.get(kBystander, 0, &value));
    CHECK_MPI(MPI_Win_unlock_all(window.win));
    wake(kTarget);
  }
  await("woken");
}

// The silent rank has no part in it, but the arbiter cannot learn what it holds.
CASE(a_newcomer_joins_its_kind_beside_a_silent_rank) {
  StagedWindow window;
  if (me == holder) {
    window.hold(holder);
    inject(kTarget);
    await("joined");
    CHECK_MPI(window.unlock(holder));
    wake(kTarget);
  } else if (me == kBystander) {
    await("fault");
    poll_until("its silence", [] { return state_of(kTarget) != MPIX_RANK_LIVE; });
    cue_call("asking");
    CHECK_MPI(MPI_Win_lock_all(0, window.win));
    CHECK(cued("joined"));
    CHECK_MPI(MPI_Win_unlock_all(window.win));
  } else if (me == next) {
    await_blocked("asking");
    sleep_for(2);
    const double asked = now();
    window.hold(next);
    CHECK_WITHIN(kBound, asked);
    cue("joined");
    CHECK_MPI(window.unlock(next));
  }
  await("woken");
}

// Each epoch is short, but at any time one of the rank's threads has one open.
CASE(overlapping_threads_let_the_other_kind_in) {
  StagedWindow window;
  if (me == holder) {
    std::atomic<int> opened = 0;
    const auto work = [&](int target) {
      while (!cued("granted")) {
        window.hold(target);
        const int mine = ++opened;
        if (mine == 10) cue("working");
        for (const double began = now(); opened == mine && now() - began < 0.01;) sleep_for(0.001);
        CHECK_MPI(window.unlock(target));
      }
    };
    const std::jthread first(work, kTarget), second(work, kBystander), third(work, next);
  } else if (me == next) {
    const double asked = await("working");
    CHECK_MPI(MPI_Win_lock_all(0, window.win));
    cue("granted");
    CHECK_WITHIN(kBound, asked);
    CHECK_MPI(MPI_Win_unlock_all(window.win));
  }
}

// Each epoch lasts until the next has begun, or else for longer than the first spells.
CASE(long_overlapping_epochs_of_threads_let_the_other_kind_in) {
  StagedWindow window;
  if (me == holder) {
    std::atomic<int> opened = 0;
    const auto work = [&, start = now()](int target) {
      while (!cued("granted")) {
        CHECK_MSG(now() - start < 30, "the other kind starves");
        window.hold(target);
        const int mine = ++opened;
        if (mine == 10) cue("working");
        for (const double end = now() + 2.5; opened == mine && now() < end && !cued("granted");)
          sleep_for(0.001);
        CHECK_MPI(window.unlock(target));
      }
    };
    const std::jthread first(work, kTarget), second(work, kBystander);
  } else if (me == next) {
    await("working");
    CHECK_MPI(MPI_Win_lock_all(0, window.win));
    cue("granted");
    CHECK_MPI(MPI_Win_unlock_all(window.win));
  }
}

// The holder waits for another thread of its rank, which must not be held back for ever.
CASE(a_thread_joins_its_ranks_epochs_ahead_of_the_other_kind) {
  StagedWindow window;
  if (me == holder) {
    window.hold(kTarget);
    cue("held");
    await_blocked("asking");
    sleep_for(kQuiet);
    const double asked = now();
    std::thread([&] { CHECK_MPI(window.write_epoch(kBystander, 0, 1)); }).join();
    CHECK_WITHIN(kBound, asked);
    CHECK_MPI(window.unlock(kTarget));
  } else if (me == next) {
    await("held");
    cue_call("asking");
    CHECK_MPI(MPI_Win_lock_all(0, window.win));
    CHECK_EQ(window.read(kBystander, 0), 1);
    CHECK_MPI(MPI_Win_unlock_all(window.win));
  }
}

// A long epoch stays open, so spells would otherwise grow for as long as the fault lasts.
CASE(nobody_is_held_back_for_a_waiter_that_has_stopped) {
  StagedWindow window;
  if (me == holder) {
    window.hold(kTarget);
    cue("held");
    await_blocked("asking");
    const double struck = inject(next);
    std::thread([&] {
      for (double asked = now(); asked < struck + 2 * kBound; asked = now()) {
        CHECK_MPI(window.write_epoch(kBystander, 0, 1));
        CHECK_WITHIN(3, std::max(asked, struck + kBound));
        sleep_for(0.01);
      }
    }).join();
    wake(next);
    CHECK_MPI(window.unlock(kTarget));
  } else if (me == next) {
    await("held");
    cue_call("asking");
    CHECK_MPI(MPI_Win_lock_all(0, window.win));
    MPI_Win_unlock_all(window.win);
    CHECK_WITHIN(kBound, await("woken"));
  }
}

// A fifth rank keeps the majority.
CASE(the_arbiter_and_a_holder_are_lost_together) {
  StagedWindow window;
  const bool all = option("held", "") == "all";
  if (me == holder) {
    CHECK_MPI(all ? MPI_Win_lock_all(0, window.win) : window.lock(kBystander));
    CHECK_MPI(window.put(kBystander, 0, 1));
    CHECK_MPI(window.flush(kBystander));
    cue("held");
    await("woken");
    CHECK_LOCK_LOST(all ? MPI_Win_unlock_all(window.win) : window.unlock(kBystander));
  } else if (me == next) {
    await("held");
    cue_call("asking");
    CHECK_MPI(all ? window.lock(kBystander) : MPI_Win_lock_all(0, window.win));
    CHECK_CLASS(window.flush(kBystander), MPIX_ERR_LOCK_RECLAIMED);
    CHECK_WITHIN(kBound, await("striking"));
    all ? window.unlock(kBystander) : MPI_Win_unlock_all(window.win);
    cue("granted");
  } else if (me == kBystander) {
    await_blocked("asking");
    cue("striking");
    for (const int victim : {holder, kTarget}) inject(victim);
    await("granted");
    for (const int victim : {kTarget, holder}) wake(victim);
  }
  await("woken");
}

// The wait for the turn and the wait at the target each take one limit.
CASE(an_idle_holder_of_the_other_kind_loses_its_lock) {
  StagedWindow window;
  if (me == holder) {
    CHECK_MPI(MPI_Win_lock_all(0, window.win));
    CHECK_MPI(window.flush(kTarget));
    cue("held");
    await("granted");
    MPI_Win_unlock_all(window.win);
  } else if (me == next) {
    const double held = await("held");
    take_over(window);
    cue("granted");
    CHECK_WITHIN(2.5 * static_cast<double>(number("limit", 0)), held);
    CHECK_MPI(window.unlock(kTarget));
  }
}
