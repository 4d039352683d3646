// No completing call returns success for a write that was not saved, with threads or without.
#include <atomic>
#include <thread>

#include "stage.hpp"

using namespace test;

namespace {

// Completes the operations on the target by the call that `by=` names.
int complete(const Window& window) {
  const std::string by = option("by", "flush_all");
  if (by == "flush_all") return error_class_of(MPI_Win_flush_all(window.win));
  if (by == "flush_local_all") return error_class_of(MPI_Win_flush_local_all(window.win));
  if (by == "flush_local") return error_class_of(MPI_Win_flush_local(kTarget, window.win));
  return window.flush(kTarget);
}

template <class Work>
void in_another_thread(Work work) {
  std::thread(work).join();
}

}  // namespace

CASE(flush_covers_what_another_thread_is_flushing) {
  StagedWindow window;
  if (me == holder) {
    window.hold(kTarget);
    CHECK_MPI(window.put(kTarget, 0, 5));
    cue("held");
    await_blocked("second");
    sleep_for(kQuiet);
    CHECK_MPI(window.unlock(kTarget));
  } else if (me == next) {
    await("held");
    Cell value = kUntouched;
    CHECK_MPI(MPI_Win_lock_all(MPI_MODE_NOCHECK, window.win));  // so the get waits, and not this
    CHECK_MPI(window.get(kTarget, 0, &value));
    std::thread first([&] {
      cue_call("first");
      CHECK_MPI(MPI_Win_flush_all(window.win));
    });
    await_blocked("first");
    await_queued(me);
    cue_call("second");
    CHECK_MPI(complete(window));
    CHECK_EQ(value, 5);
    first.join();
    CHECK_MPI(MPI_Win_unlock_all(window.win));
  }
}

// One thread opens and ends epochs on the target, while another flushes whatever is open.
CASE(flush_all_outlasts_another_threads_unlock) {
  StagedWindow window;
  if (me == holder) {
    CHECK_MPI(window.lock(kBystander));
    std::atomic<bool> finished = false;
    std::thread flusher([&] {
      while (!finished) CHECK_MPI(MPI_Win_flush_all(window.win));
    });
    for (int round = 0; round < 300; ++round) {
      CHECK_MPI(window.epoch(kTarget, [&] { window.add(kTarget, 0, 1); }));
    }
    finished = true;
    flusher.join();
    CHECK_MPI(window.unlock(kBystander));
  }
  barrier();
  if (me == kTarget) CHECK_EQ(window.peek(0), 300);
}

// A flush waits for the puts that other threads have begun, and two of them always overlap here.
CASE(flush_gets_its_turn_among_long_puts) {
  constexpr int kBytes = 4 << 20;
  StagedWindow window(2 * kBytes);
  if (me != holder) return;
  const std::vector<char> bytes(kBytes, 1);
  std::atomic<int> puts = 0;
  std::atomic<bool> finished = false;
  const auto keep_putting = [&](MPI_Aint offset) {
    for (; !finished; ++puts) {
      CHECK_MPI(MPI_Put(bytes.data(), kBytes, MPI_BYTE, kTarget, window.at(kTarget, offset), kBytes,
                        MPI_BYTE, window.win));
    }
  };
  CHECK_MPI(MPI_Win_lock_all(0, window.win));
  std::thread first(keep_putting, 0);
  std::thread second(keep_putting, kBytes);
  for (int flushes = 0; flushes < 10; ++flushes) {
    poll_until("another put", [&, before = puts.load()] { return puts > before; });
    CHECK_MPI(complete(window));
  }
  finished = true;
  first.join();
  second.join();
  CHECK_MPI(MPI_Win_unlock_all(window.win));
}

CASE(spinning_on_win_sync_ends_at_a_revocation) {
  StagedWindow window;
  if (me == holder) CHECK_MPI(MPIX_Win_revoke(window.win));
  poll_until("the revocation", [&] { return MPI_Win_sync(window.win) != MPI_SUCCESS; });
  CHECK_CLASS(MPI_Win_sync(window.win), MPIX_ERR_REVOKED);
}

CASE(a_threads_store_wakes_its_own_rank) {
  StagedWindow window;
  if (me != kTarget) return;
  Cell& cell = *reinterpret_cast<Cell*>(window.base);
  MPI_Count events = 0;
  CHECK_MPI(MPI_Win_lock_all(0, window.win));
  CHECK_MPI(MPIX_Win_await(window.win, &events));
  std::thread waiter([&] {
    cue_call("await");
    while (std::atomic_ref(cell) != 1) CHECK_MPI(MPIX_Win_await(window.win, &events));
  });
  await_blocked("await");
  std::atomic_ref(cell).store(1);
  CHECK_MPI(complete(window));
  waiter.join();
  CHECK_MPI(MPI_Win_unlock_all(window.win));
}

CASE(refused_write_fails_flush_all_until_each_thread_asks) {
  StagedWindow window;
  leave_report(window);
  if (me != next) return;
  const auto fails_until_asked = [&] {
    CHECK_CLASS(MPI_Win_flush_all(window.win), MPIX_ERR_LOCK_RECLAIMED);
    CHECK_CLASS(MPI_Win_flush_local_all(window.win), MPIX_ERR_LOCK_RECLAIMED);
    CHECK_CLASS(MPI_Win_flush_all(window.win), MPIX_ERR_LOCK_RECLAIMED);
    CHECK_EQ(window.target_error(kTarget), MPIX_ERR_LOCK_RECLAIMED);
    CHECK_MPI(MPI_Win_flush_all(window.win));
  };
  CHECK_MPI(MPI_Win_lock_all(0, window.win));
  window.put(kTarget, 0, 1);
  fails_until_asked();
  in_another_thread(fails_until_asked);
  in_another_thread([&] { CHECK_CLASS(window.put(kTarget, 0, 2), MPIX_ERR_LOCK_RECLAIMED); });
  fails_until_asked();
  CHECK_CLASS(MPI_Win_unlock_all(window.win), MPIX_ERR_LOCK_RECLAIMED);
}

CASE(saved_write_does_not_fail_unlock_all) {
  StagedWindow window;
  if (me == holder) {
    CHECK_MPI(MPI_Win_lock_all(0, window.win));
    CHECK_MPI(window.put(kTarget, 0, 1));
    CHECK_MPI(window.flush(kTarget));
    inject(kTarget);
    await_failure(kTarget);
    MPI_Win_flush_all(window.win);
    CHECK_MPI(MPI_Win_flush_all(window.win));
    CHECK_MPI(MPI_Win_unlock_all(window.win));
    cue("finished");
  }
  await("finished");
}

// Only the target of a dynamic window can tell that an operation is out of range.
CASE(rejected_write_fails_every_threads_flush_and_the_unlock) {
  StagedWindow window;
  if (me != holder) return;
  open_epoch(window);
  const Cell value = 1;
  MPI_Request request = MPI_REQUEST_NULL;
  CHECK_MPI(MPI_Rput(&value, 1, MPI_INT64_T, kTarget, window.at(kTarget, window.bytes), 1,
                     MPI_INT64_T, window.win, &request));
  in_another_thread([&] { CHECK_CLASS(window.flush(kTarget), MPI_ERR_RMA_RANGE); });
  CHECK_CLASS(MPI_Wait(&request, MPI_STATUS_IGNORE), MPI_ERR_RMA_RANGE);
  CHECK_CLASS(MPI_Win_flush_local(kTarget, window.win), MPI_ERR_RMA_RANGE);
  CHECK_CLASS(MPI_Win_flush_all(window.win), MPI_ERR_RMA_RANGE);
  CHECK_CLASS(window.flush(kTarget), MPI_ERR_RMA_RANGE);
  CHECK_MPI(window.put(kTarget, 0, 2));
  CHECK_EQ(window.read(kTarget, 0), 2);
  CHECK_CLASS(close_epoch(window), MPI_ERR_RMA_RANGE);
  CHECK_EQ(window.target_error(kTarget), MPI_ERR_RMA_RANGE);
}

CASE(lock_all_tells_of_every_segment_that_it_opens_to_loads) {
  StagedWindow window;
  const bool shared = option("window", "") == "shared";
  if (me == holder) {
    window.hold(kTarget);
    window.hold(kBystander);
    inject(me, "kill");
  }
  await_failure(holder);
  if (me == next && !shared) {
    CHECK_MPI(MPI_Win_lock_all(0, window.win));
    CHECK_MPI(MPI_Win_unlock_all(window.win));
    return;
  }
  CHECK_CLASS(MPI_Win_lock_all(0, window.win), MPIX_ERR_LOCK_RECLAIMED);
  for (const int target : {kTarget, kBystander}) {
    CHECK_EQ(window.target_error(target),
             shared || target == me ? MPIX_ERR_LOCK_RECLAIMED : MPI_SUCCESS);
  }
  CHECK_CLASS(MPI_Win_unlock_all(window.win), MPI_ERR_RMA_SYNC);
  if (shared) {
    CHECK_CLASS(MPI_Win_lock_all(0, window.win), MPIX_ERR_PROC_FAILED);
    CHECK_EQ(window.target_error(holder), MPIX_ERR_PROC_FAILED);
  }
  CHECK_MPI(MPI_Win_lock_all(0, window.win));
  CHECK_MPI(MPI_Win_unlock_all(window.win));
}
