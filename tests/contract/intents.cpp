// How MPI_Win_lock_all and exclusive locks keep apart. Rank 0 is the window's first arbiter.
#include <algorithm>
#include <numeric>
#include <random>
#include <thread>

#include "stage.hpp"

using namespace test;

namespace {

// Holds rank `target`'s lock, by MPI_Win_lock_all or exclusively.
void hold(const Window& window, bool all, int target) {
  CHECK_MPI(all ? MPI_Win_lock_all(0, window.win) : window.lock(target));
  CHECK_MPI(window.flush(target));
}

int let_go(const Window& window, bool all, int target) {
  return all ? error_class_of(MPI_Win_unlock_all(window.win)) : window.unlock(target);
}

bool holder_locks_all() { return option("held", "") == "all"; }

int write_number(MPI_File file, int number) {
  return error_class_of(MPI_File_write_at(file, 0, &number, 1, MPI_INT, MPI_STATUS_IGNORE));
}

MPI_File open_own_file() {
  MPI_File file = MPI_FILE_NULL;
  const std::string name = option("cues", ".") + "/file" + std::to_string(me);
  CHECK_MPI(MPI_File_open(MPI_COMM_SELF, name.c_str(), MPI_MODE_CREATE | MPI_MODE_RDWR,
                          MPI_INFO_NULL, &file));
  return file;
}

void move_one(Window& window, int from, int to) {
  CHECK_MPI(window.lock(from));
  CHECK_MPI(window.add(from, 0, -1));
  CHECK_MPI(window.lock(to));
  CHECK_MPI(window.add(to, 0, 1));
  CHECK_MPI(window.unlock(from));
  CHECK_MPI(window.unlock(to));
}

// In any order, and with threads each get is handed on to another.
Cell sum_of_all(const Window& window, std::mt19937& random) {
  std::vector<int> order(ranks);
  std::iota(order.begin(), order.end(), 0);
  std::ranges::shuffle(order, random);
  std::vector<Cell> cells(ranks, kUntouched);
  CHECK_MPI(MPI_Win_lock_all(0, window.win));
  for (const int target : order) {
    const auto get = [&] { CHECK_MPI(window.get(target, 0, &cells[target])); };
    number("threads", 0) != 0 ? std::thread(get).join() : get();
    if (random() % 4 == 0) CHECK_MPI(window.flush(target));
  }
  CHECK_MPI(MPI_Win_unlock_all(window.win));
  return std::accumulate(cells.begin(), cells.end(), Cell{0});
}

}  // namespace

CASE(readers_of_all_meet_nested_writers) {
  StagedWindow window;
  std::mt19937 random(me);
  for (int round = 0; round < 150; ++round) {
    if (random() % 3 == 0) {
      CHECK_EQ(sum_of_all(window, random), 0);
      continue;
    }
    const int low = static_cast<int>(random() % (ranks - 1));
    const int high = low + 1 + static_cast<int>(random() % (ranks - 1 - low));
    option("order", "") == "up" ? move_one(window, low, high) : move_one(window, high, low);
  }
}

// The two epochs have no target in common. The holder makes no call while the other waits.
CASE(the_two_kinds_take_turns) {
  StagedWindow window;
  const bool all = holder_locks_all();
  if (me == holder) {
    hold(window, all, kBystander);
    cue("held");
    await_blocked("asking");
    sleep_for(kQuiet);
    await_waiting(next);
    cue("leaving");
    CHECK_MPI(let_go(window, all, kBystander));
    await("granted");
  } else if (me == next) {
    await("held");
    cue_call("asking");
    hold(window, !all, kTarget);
    CHECK(cued("leaving"));
    cue("granted");
    CHECK_MPI(let_go(window, !all, kTarget));
  }
}

// Or a holder that waits for the newcomer would deadlock.
CASE(a_newcomer_joins_its_kind_ahead_of_the_other) {
  StagedWindow window;
  const bool all = holder_locks_all();
  if (me == holder) {
    hold(window, all, holder);
    cue("held");
    await("joined");
    CHECK_MPI(let_go(window, all, holder));
  } else if (me == kBystander) {
    await("held");
    cue_call("asking");
    hold(window, !all, kTarget);
    CHECK(cued("joined"));
    CHECK_MPI(let_go(window, !all, kTarget));
  } else if (me == next) {
    await_blocked("asking");
    sleep_for(kQuiet);
    hold(window, all, kTarget);
    cue("joined");
    CHECK_MPI(let_go(window, all, kTarget));
  }
}

// Each kind has been used once. Epochs of the last then go on while the arbiter's machine stands.
CASE(one_kind_of_epoch_needs_no_arbiter) {
  StagedWindow window;
  const bool all = holder_locks_all();
  if (me != holder) return void(await("woken"));
  for (const bool kind : {!all, all}) {
    if (all || number("mixed", 0) != 0) hold(window, kind, next), let_go(window, kind, next);
  }
  inject(0);
  for (int round = 0; round < 20; ++round) {
    hold(window, all, next);
    CHECK_MPI(let_go(window, all, next));
  }
  CHECK_EQ(state_of(0), MPIX_RANK_LIVE);  // so nothing waited for it to be given up
  wake(0);
}

CASE(a_first_use_waits_for_no_other_target) {
  StagedWindow window;
  if (me == holder) {
    CHECK_MPI(MPI_Win_lock_all(0, window.win));
    inject(next);
    CHECK_MPI(window.put(next, 0, 1));
    CHECK_MPI(window.put(kBystander, 0, 1));
    CHECK_MPI(window.flush(kBystander));
    CHECK_EQ(state_of(next), MPIX_RANK_LIVE);
    wake(next);
    CHECK_MPI(MPI_Win_unlock_all(window.win));
  }
  await("woken");
}

// The waiter uses nothing that the victim had, and so meets no error. The victim may be the
// arbiter. Once it is back, it can change no file under its MPI_Win_lock_all.
CASE(a_lost_holder_makes_way_for_the_other_kind) {
  StagedWindow window;
  const int victim = static_cast<int>(number("victim", 0));
  const bool all = holder_locks_all();
  if (me == victim) {
    MPI_File file = open_own_file();
    hold(window, all, victim);
    CHECK_MPI(write_number(file, 1));
    cue("held");
    await("woken");
    if (all) CHECK(write_number(file, 2) != MPI_SUCCESS);
    let_go(window, all, victim);
    CHECK_MPI(write_number(file, 3));
    CHECK_MPI(MPI_File_close(&file));
  } else if (me == next) {
    await("held");
    cue_call("asking");
    hold(window, !all, kBystander);
    CHECK_MSG(cued("striking"), "granted while the holder was live");
    CHECK_WITHIN(kBound, await("fault"));
    CHECK_MPI(let_go(window, !all, kBystander));
    if (is_fatal(fault())) await_failure(victim);
    if (number("and_arbiter", 0) != 0) inject(0, "crash"), await_failure(0);
    wake(victim);
  } else if (me == kBystander) {
    await_blocked("asking");
    cue("striking");
    inject(victim);
  }
  await("woken");
}

// It holds its MPI_Win_lock_all from before the fault, which nobody takes from it.
CASE(a_survivor_writes_files_without_the_arbiter) {
  StagedWindow window;
  if (me == holder) {
    MPI_File file = open_own_file();
    hold(window, true, 0);
    const double struck = inject(0);
    CHECK_MPI(write_number(file, 1));
    CHECK_WITHIN(kBound, struck);
    wake(0);
    if (is_fatal(fault())) await_failure(0);
    if (!is_fatal(fault())) poll_until("its return", [] { return state_of(0) == MPIX_RANK_LIVE; });
    CHECK_MPI(write_number(file, 2));
    let_go(window, true, 0);
    CHECK_MPI(MPI_File_close(&file));
  }
  await("woken");
}

// A paused reader is overtaken. It wakes with one target, and wants the one that a writer now has.
CASE(a_deadlock_with_an_overtaken_rank_ends) {
  StagedWindow window;
  if (me == holder) {
    hold(window, true, kBystander);
    inject(me, "pause");
    await("running");
    Cell own = kUntouched;
    CHECK_MPI(window.get(kBystander, 0, &own));
    CHECK_MPI(window.flush(kBystander));
    cue("running at its target");  // which would otherwise just take its lock away
    Cell value = kUntouched;
    window.get(kTarget, 0, &value);
    CHECK_CLASS(MPI_Win_unlock_all(window.win), MPIX_ERR_LOCK_LOST);
    CHECK_EQ(value, kUntouched);
  } else if (me == next) {
    await("fault");
    window.hold(kTarget);
    poll_until("its pause", [] { return state_of(holder) == MPIX_RANK_PAUSED; });
    const double woken = wake(holder, "pause");
    poll_until("its return", [] { return state_of(holder) == MPIX_RANK_LIVE; });
    cue("running");
    await("running at its target");
    window.hold(kBystander);
    CHECK_WITHIN(kBound, woken);
    CHECK_MPI(window.unlock(kBystander));
    CHECK_MPI(window.unlock(kTarget));
  }
}

CASE(a_wait_for_the_other_kind_ends_at_a_revocation) {
  StagedWindow window;
  const bool all = holder_locks_all();
  if (me == holder) {
    hold(window, all, holder);
    cue("held");
    await_blocked("asking");
    CHECK_MPI(MPIX_Win_revoke(window.win));
    await("failed");
    let_go(window, all, holder);
  } else if (me == next) {
    await("held");
    cue_call("asking");
    CHECK_CLASS(all ? window.lock(kTarget) : MPI_Win_lock_all(0, window.win), MPIX_ERR_REVOKED);
    cue("failed");
  }
}
