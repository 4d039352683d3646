// Situations in which other MPI libraries have hung, leaked or given wrong answers.
#include <unistd.h>

#include <utility>

#include "stage.hpp"

using namespace test;

CASE(unlock_meets_lock_all) {
  StagedWindow window;
  for (Cell round = 1; round <= 200; ++round) {
    if (me == holder) CHECK_MPI(window.lock(kTarget));
    barrier();
    if (me == holder) {
      CHECK_MPI(window.put(kTarget, 0, round));
      CHECK_MPI(window.unlock(kTarget));
    } else if (me == kTarget) {
      CHECK_MPI(MPI_Win_lock_all(0, window.win));
      CHECK_EQ(window.peek(0), round);  // a lock on one's own window permits loads at once
      CHECK_MPI(MPI_Win_unlock_all(window.win));
    }
    barrier();
  }
}

CASE(locks_taken_in_order_never_deadlock) {
  StagedWindow window;
  for (int round = 0; round < 500; ++round) {
    CHECK_MPI(window.lock(kTarget));
    CHECK_MPI(window.lock(kBystander));
    CHECK_MPI(window.add(kBystander, 0, 1));
    CHECK_MPI(window.add(kTarget, 0, 1));
    CHECK_MPI(window.unlock(round % 2 == 0 ? kTarget : kBystander));
    CHECK_MPI(window.unlock(round % 2 == 0 ? kBystander : kTarget));
  }
  barrier();
  if (me == kTarget || me == kBystander) CHECK_EQ(window.peek(0), 500 * ranks);
}

// The target makes no MPI call for 6 s, nor until everyone's reads are over.
CASE(target_outside_mpi_is_served) {
  StagedWindow window;
  if (me == kTarget) {
    std::memset(window.base, 0x5a, kCell);
    cue("away");
    sleep_for(6);
    for (int rank = 1; rank < ranks; ++rank) await("read." + std::to_string(rank));
  } else {
    const double away = await("away");
    for (Cell found = 0; now() < away + 6; sleep_for(0.02)) {
      CHECK_MPI(window.read_epoch(kTarget, 0, &found));
      CHECK_EQ(std::exchange(found, 0), kUntouched);
    }
    cue("read." + std::to_string(me));
  }
  CHECK(window.failed().empty());
}

// `size=` bytes at each rank, of which only the ends are touched.
CASE(large_windows_do_not_overlap) {
  const auto size = static_cast<MPI_Aint>(number("size", 0));
  const int count = static_cast<int>(number("count", 1));
  std::vector<MPI_Win> windows(count);
  std::vector<int*> bases(count);
  const int target = (me + 1) % ranks;
  const MPI_Aint last = size / MPI_Aint{sizeof(int)} - 1;
  for (int i = 0; i < count; ++i) {
    CHECK_MPI(
        MPI_Win_allocate(size, sizeof(int), MPI_INFO_NULL, MPI_COMM_WORLD, &bases[i], &windows[i]));
    const int marks[2] = {1000 * target + i, -1000 * target - i - 1};
    CHECK_MPI(MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, windows[i]));
    CHECK_MPI(MPI_Put(&marks[0], 1, MPI_INT, target, 0, 1, MPI_INT, windows[i]));
    CHECK_MPI(MPI_Put(&marks[1], 1, MPI_INT, target, last, 1, MPI_INT, windows[i]));
    CHECK_MPI(MPI_Win_unlock(target, windows[i]));
  }
  barrier();
  for (int i = 0; i < count; ++i) {
    CHECK_EQ(bases[i][0], 1000 * me + i);
    CHECK_EQ(bases[i][last], -1000 * me - i - 1);
    CHECK_MPI(MPI_Win_free(&windows[i]));
  }
}

// Runs `step` a fifth as often again first, so that buffers have reached their size. A leak of
// even 8 bytes a step, in a rank or in its parent the engine, would pass the limit.
template <class Step>
static void check_memory_levels_off(int steps, Step step) {
  const auto used = [] {
    return memory_kib(getpid(), "RssAnon") + memory_kib(getppid(), "RssAnon");
  };
  long before = 0;
  for (int i = -steps / 5; i < steps; ++i) {
    if (i == 0) {
      barrier();
      before = used();
    }
    if (me == holder) step(i + steps);
  }
  barrier();
  const long growth = used() - before;
  CHECK_MSG(growth * 1024 < 8L * steps, "grew by %ld KiB in %d steps", growth, steps);
}

CASE(memory_levels_off) {
  StagedWindow window;
  const int steps = static_cast<int>(number("steps", 0));
  if (option("in", "") == "epochs") {
    check_memory_levels_off(steps,
                            [&](int i) { CHECK_MPI(window.write_epoch(kTarget, i % 512, i)); });
    return;
  }
  if (me == holder) CHECK_MPI(window.lock(kTarget));
  check_memory_levels_off(steps, [&](int i) {
    CHECK_MPI(MPI_Put(&kUntouched, 1, MPI_INT64_T, kTarget, i % 199 * 2 * kCell, 1, MPI_INT64_T,
                      window.win));
  });
  if (me == holder) CHECK_MPI(window.unlock(kTarget));
}

static void add_up_survivors(MPI_Comm comm, int expected) {
  int size = 0;
  MPI_Comm_size(comm, &size);
  CHECK_EQ(size, expected);
  Window window(4096, "allocate", comm);
  CHECK_MPI(window.epoch(0, [&] { window.add(0, 0, 1); }));
  CHECK_MPI(MPI_Barrier(comm));
  Cell total = 0;
  CHECK_MPI(window.read_epoch(0, 0, &total));
  CHECK_EQ(total, size);
}

CASE(survivors_close_free_shrink_and_start_again) {
  {
    StagedWindow window;
    for (int rank = 0; rank < ranks; ++rank) {
      window.hold(rank, MPI_LOCK_SHARED);
      CHECK_MPI(window.add(rank, 0, 1));
    }
    meet("open");
    if (me == holder) inject(me);
    await_failure(holder);
    for (int rank = 0; rank < ranks; ++rank) {
      CHECK_CLASS(window.unlock(rank), rank == holder ? MPIX_ERR_PROC_FAILED : MPI_SUCCESS);
    }
  }
  MPI_Comm rest = MPI_COMM_NULL;
  CHECK_MPI(MPIX_Comm_shrink(MPI_COMM_WORLD, &rest));
  add_up_survivors(rest, ranks - 1);
  MPI_Comm_free(&rest);
}

// The second victim dies instead of joining the shrink.
CASE(second_death_during_recovery) {
  if (me == holder) inject(me, "kill");
  if (me == kBystander) {
    await_failure(holder);
    CHECK_MPI(MPIX_Comm_revoke(MPI_COMM_WORLD));
  }
  int flag = me == kTarget ? 6 : 7;
  CHECK_CLASS(MPIX_Comm_agree(MPI_COMM_WORLD, &flag), MPIX_ERR_PROC_FAILED);
  CHECK_EQ(flag, 6);
  if (me == kTarget) {
    for (const int rank : {next, kBystander}) await_waiting(rank);
    inject(me, "kill");
  }
  MPI_Comm rest = MPI_COMM_NULL;
  CHECK_MPI(MPIX_Comm_shrink(MPI_COMM_WORLD, &rest));
  add_up_survivors(rest, ranks - 2);
  MPI_Comm_free(&rest);
}

// Machines 0 and 1 go silent in turn, and never return.
CASE(two_machines_lose_power_in_turn) {
  StagedWindow window;
  for (const int victim : {0, 1}) {
    const std::string name = "off." + std::to_string(victim);
    if (me == victim) await("never");
    if (me == kBystander) {
      doom(victim);
      cue(name, inject(victim, "freeze"));
    }
    const double struck = await(name);
    if (me == 1) continue;
    CHECK_CLASS(window.write_epoch(victim, 0, 1), MPIX_ERR_UNREACHABLE);
    CHECK_WITHIN(kBound, struck);
    await_failure(victim);
    cue(name + "." + std::to_string(me));
    for (int rank = 2; rank < ranks; ++rank) await(name + "." + std::to_string(rank));
  }
  MPI_Comm rest = MPI_COMM_NULL;
  CHECK_MPI(MPIX_Comm_shrink(MPI_COMM_WORLD, &rest));
  add_up_survivors(rest, ranks - 2);
  MPI_Comm_free(&rest);
}
