// The section "Locks".
#include <algorithm>
#include <functional>

#include "stage.hpp"

using namespace test;

// The first request is given time and is not watched, since a look at it might wake its engine.
CASE(request_and_operations_leave_without_a_further_call) {
  StagedWindow window;
  if (me == holder) {
    CHECK_MPI(window.lock(kTarget));
    cue("asked");
    await("tried");
    await_queued(next);
    sleep_for(kQuiet);  // so that the first put meets an idle engine
    for (Cell value = 1; value <= 3; ++value) {
      CHECK_MPI(window.put(kTarget, 0, value));
      await("seen" + std::to_string(value));
    }
    CHECK_MPI(window.unlock(kTarget));
  } else if (me == kTarget) {
    for (Cell value = 1; value <= 3; ++value) {
      await_cell(window, 0, value);
      cue("seen" + std::to_string(value));
    }
  } else if (me == next) {
    await("asked");
    sleep_for(kLeavesWithin);
    cue("tried");
    window.hold(kTarget);
    CHECK_EQ(window.read(kTarget, 0), 3);
    CHECK_MPI(window.unlock(kTarget));
  }
}

CASE(other_calls_wait_for_the_grant) {
  StagedWindow window;
  StagedWindow other;
  StagedWindow spare;
  MPI_Request request = MPI_REQUEST_NULL;
  int flag = 0;
  const std::vector<std::function<int()>> calls = {
      [&] { return MPI_Send(&flag, 1, MPI_INT, kBystander, 0, MPI_COMM_WORLD); },
      [&] { return MPI_Isend(&flag, 1, MPI_INT, kBystander, 0, MPI_COMM_WORLD, &request); },
      [&] { return MPI_Recv(&flag, 1, MPI_INT, kBystander, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE); },
      [&] { return MPI_Barrier(MPI_COMM_SELF); },
      [&] { return window.lock(kBystander) | window.unlock(kBystander); },
      [&] { return window.lock(me) | window.unlock(me); },
      [&] { return other.put(kTarget, 0, 1); },
      [&] { return other.flush(kTarget); },
      [&] { return MPIX_Win_revoke(spare.win); },
  };
  if (me == kBystander) {
    MPI_Send(&flag, 1, MPI_INT, next, 0, MPI_COMM_WORLD);
    for (int i = 0; i < 2; ++i)
      MPI_Recv(&flag, 1, MPI_INT, next, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  if (me == next) other.hold(kTarget);
  for (std::size_t i = 0; i < calls.size() && (me == holder || me == next); ++i) {
    const std::string round = std::to_string(i);
    if (me == holder) {
      window.hold(kTarget);
      cue("held" + round);
      await_blocked("asking" + round);
      await_queued(next);
      sleep_for(0.1);  // for which the call must not return
      cue("releasing" + round);
      CHECK_MPI(window.unlock(kTarget));
      await("over" + round);
    } else {
      await("held" + round);
      cue_call("asking" + round);
      CHECK_MPI(window.lock(kTarget));
      CHECK_MPI(calls[i]());
      CHECK_MSG(cued("releasing" + round), "call %zu returned before the grant", i);
      CHECK_MPI(window.unlock(kTarget));
      CHECK_MPI(MPI_Wait(&request, MPI_STATUS_IGNORE));
      cue("over" + round);
    }
  }
  if (me == next) CHECK_MPI(other.unlock(kTarget));
}

CASE(a_failed_grant_also_ends_the_wait) {
  StagedWindow window;
  if (me == kTarget) {
    window.hold(kTarget);
    cue("held");
    await_blocked("asked");
    await_queued(next);
    inject(me);
  } else if (me == next) {
    await("held");
    CHECK_MPI(window.lock(kTarget));
    cue_call("asked");
    CHECK_MPI(MPI_Barrier(MPI_COMM_SELF));
    CHECK_CLASS(window.unlock(kTarget), MPIX_ERR_PROC_FAILED);
  }
}

CASE(announced_lock_is_held) {
  StagedWindow window;
  for (Cell round = 1; round <= 300; ++round) {
    if (me == holder) {
      CHECK_MPI(window.lock(kTarget));
      CHECK_MPI(MPI_Send(nullptr, 0, MPI_BYTE, next, 0, MPI_COMM_WORLD));
      CHECK_MPI(window.put(kTarget, 0, round));
      CHECK_MPI(window.unlock(kTarget));
    } else if (me == next) {
      Cell found = 0;
      CHECK_MPI(MPI_Recv(nullptr, 0, MPI_BYTE, holder, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE));
      CHECK_MPI(window.read_epoch(kTarget, 0, &found));
      CHECK_EQ(found, round);
    }
    barrier();
  }
}

// Ranks from 2 up ask in turn behind the holder. Even ones write and odd ones read, so no two may
// hold together, and each draws its place in the order of grants.
CASE(grants_are_first_come_first_served) {
  StagedWindow window;
  if (me == 1) {
    window.hold(kTarget, number("shared", 0) != 0 ? MPI_LOCK_SHARED : MPI_LOCK_EXCLUSIVE);
    cue("held");
    await_queued(ranks - 1);
    CHECK_EQ(window.read(kTarget, 0), 0);
    CHECK_MPI(window.unlock(kTarget));
  } else if (me >= 2) {
    await("held");
    if (me > 2) await_queued(me - 1);
    const Cell one = 1;
    Cell place = -1;
    CHECK_MPI(window.lock(kTarget, me % 2 == 0 ? MPI_LOCK_EXCLUSIVE : MPI_LOCK_SHARED));
    MPI_Fetch_and_op(&one, &place, MPI_INT64_T, kTarget, 0, MPI_SUM, window.win);
    CHECK_MPI(window.unlock(kTarget));
    CHECK_EQ(place, me - 2);
  }
}

CASE(shared_holders_hold_together) {
  StagedWindow window;
  window.hold(kTarget, MPI_LOCK_SHARED);
  meet("all_hold");
  CHECK_MPI(window.unlock(kTarget));
}

// The assertion is false here. Only that lets an exclusive lock in, which shows what is locked.
CASE(lock_all_takes_each_target_at_first_use) {
  StagedWindow window;
  if (me == next) {
    CHECK_MPI(MPI_Win_lock_all(MPI_MODE_NOCHECK, window.win));
    CHECK_MPI(window.put(kBystander, 0, 1));
    CHECK_MPI(MPI_Win_flush_all(window.win));
    cue("opened");
    await("held");
    CHECK_MPI(MPI_Win_flush_all(window.win));
    CHECK_EQ(window.read(kTarget, 0), 1);
    CHECK_MPI(MPI_Win_unlock_all(window.win));
  } else if (me == holder) {
    await("opened");
    window.hold(kTarget);
    cue("held");
    await_queued(next);
    CHECK_MPI(window.put(kTarget, 0, 1));
    CHECK_MPI(window.unlock(kTarget));
  }
}

// Writers keep two cells equal in epochs of every length, and readers must never see them differ.
CASE(exclusive_epochs_exclude_all_others) {
  StagedWindow window;
  constexpr int kRounds = 600;
  for (int round = 0; round < kRounds; ++round) {
    if (round % 3 == 0) {
      CHECK_MPI(window.lock(kTarget));
      const Cell found = window.read(kTarget, 0);
      CHECK_MPI(window.put(kTarget, 0, found + 1));
      if (round % 2 == 0) CHECK_MPI(window.flush(kTarget));
      CHECK_MPI(window.put(kTarget, 300, found + 1));
      CHECK_MPI(window.unlock(kTarget));
    } else if (round % 3 == 1) {
      CHECK_MPI(window.epoch(kTarget, [&] {
        window.add(kTarget, 0, 1);
        window.add(kTarget, 300, 1);
      }));
    } else {
      Cell pair[2] = {-1, -2};
      CHECK_MPI(window.lock(kTarget, MPI_LOCK_SHARED));
      CHECK_MPI(window.get(kTarget, 0, &pair[0]));
      if (round % 2 == 0) CHECK_MPI(window.flush(kTarget));
      CHECK_MPI(window.get(kTarget, 300, &pair[1]));
      CHECK_MPI(window.unlock(kTarget));
      CHECK_EQ(pair[0], pair[1]);
    }
  }
  barrier();
  if (me == kTarget) CHECK_EQ(window.peek(0), ranks * kRounds / 3 * 2);
}
