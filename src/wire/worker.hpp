// What ranks see of the engine's thread that serves them.
#pragma once

#include <sys/eventfd.h>

#include "base/futex.hpp"
#include "wire/queue.hpp"

namespace tidelock::wire {

inline constexpr std::size_t kMostWorkers = 1024;

// How a machine's ranks and workers wait.
struct Pacing {
  bool crowded = false;       // the ranks outnumber the cores
  bool has_one_core = false;  // for several ranks, whose job has other hosts
  // The job has other hosts, and too few ranks share a core to run it in rounds.
  bool takes_late_unlocks = false;
  Time poll_for{};
};

struct alignas(kCacheLine) WorkerState {
  static constexpr std::uint32_t kAwake = 0;
  static constexpr std::uint32_t kOnFutex = 1;
  static constexpr std::uint32_t kListening = 2;  // to the network, and to the engine's bell

  static constexpr std::uint32_t kInRound = 3;  // on the futex, until its round ends

  std::atomic<std::uint32_t> sleep;
  // It then wakes the ranks whose origins have written, and takes their calls, at each round's end.
  std::atomic<bool> runs_rounds;

  bool is_awake() const { return sleep.load() == kAwake; }

  // For what can wait for the end of a round.
  void call(int bell) {
    std::atomic_thread_fence(std::memory_order_seq_cst);
    if (!is_awake() && !runs_rounds.load()) wake(bell);
  }

  // Call after making true what the worker is needed for.
  void wake(int bell) {
    std::atomic_thread_fence(std::memory_order_seq_cst);
    if (is_awake()) return;
    const std::uint32_t how = sleep.exchange(kAwake);
    if (how == kOnFutex || how == kInRound) futex_wake_all(sleep);
    if (how == kListening) eventfd_write(bell, 1);
  }
};

}  // namespace tidelock::wire
