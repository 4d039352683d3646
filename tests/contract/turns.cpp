// The order of grants when the holder, or waiters in the middle of the queue, are lost.
#include <algorithm>
#include <array>
#include <functional>

#include "stage.hpp"

using namespace test;

namespace {

// The waiters in the order in which they ask, which is not that of their ranks or machines. The
// last asks only after the fault.
constexpr std::array kQueue = {7, 3, 9, 2, 10, 5, 8, 4, 6};
constexpr std::array kMiddle = {9, 10, 5};

std::string asked(int rank) { return "asked." + std::to_string(rank); }
std::string served(int rank) { return "served." + std::to_string(rank); }

// `struck=` is holder, waiters or both.
std::vector<int> victims() {
  std::vector<int> found;
  if (option("struck", "") != "holder") found.assign(kMiddle.begin(), kMiddle.end());
  if (option("struck", "") != "waiters") found.push_back(holder);
  return found;
}
bool is_struck(int rank) { return std::ranges::count(victims(), rank) != 0; }

// Returns what the lock does. Meanwhile it cues that the target has queued the request, which
// another thread's calls follow there.
int pass_queue(const Window& window, const Window& spare, int type) {
  const std::jthread follower([&] {
    while (MPI_Win_flush_all(window.win) != MPI_SUCCESS) std::this_thread::yield();  // no epoch yet
    spare.hold(kTarget);
    CHECK_MPI(spare.unlock(kTarget));
    cue(asked(me));
  });
  return window.lock(kTarget, type);
}

void await_loss_of_lock(const Window& window) {
  await("woken");
  CHECK_LOCK_LOST(window.unlock(kTarget));
}

// Survivors write and read in turn, so no two may hold together, and each draws its place.
void wait_in_turn(const Window& window, const Window& spare) {
  const auto* const position = std::ranges::find(kQueue, me);
  const auto ahead = std::count_if(kQueue.begin(), position, std::not_fn(is_struck));
  await(me == kQueue.back() ? "struck" : asked(me == kQueue.front() ? holder : position[-1]));
  const int locked =
      pass_queue(window, spare, ahead % 2 == 0 ? MPI_LOCK_EXCLUSIVE : MPI_LOCK_SHARED);
  if (is_struck(me)) {
    await("woken");
    CHECK_LOCK_LOST(locked);
    return;
  }
  CHECK_MPI(locked);
  CHECK_EQ(window.reports(kTarget).empty(), !is_struck(holder));
  const Cell one = 1;
  Cell place = -1;
  CHECK_MPI(MPI_Fetch_and_op(&one, &place, MPI_INT64_T, kTarget, 0, MPI_SUM, window.win));
  CHECK_MPI(window.unlock(kTarget));
  CHECK_EQ(place, ahead);
  cue(served(me));
}

}  // namespace

// On 11 ranks, with `threads=1`.
CASE(grants_keep_their_order_across_faults) {
  StagedWindow window;
  StagedWindow spare;
  if (me == kTarget) {
    await(asked(kQueue.end()[-2]));
    for (const int rank : victims()) inject(rank);
    // Until the target knows, it may grant the lock to a dead waiter, which leaves a report.
    if (!is_struck(holder)) std::ranges::for_each(victims(), await_failure);
    cue("struck");
    for (const int rank : kQueue) {
      if (!is_struck(rank)) await(served(rank));
    }
    for (const int rank : victims()) wake(rank);
  } else if (me == holder) {
    window.hold(kTarget);
    cue(asked(me));
    if (is_struck(me)) return await_loss_of_lock(window);
    await(asked(kQueue.back()));
    CHECK_MPI(window.unlock(kTarget));
  } else {
    wait_in_turn(window, spare);
  }
}
