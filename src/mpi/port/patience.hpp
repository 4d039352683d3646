// How a rank waits: it polls for a while, because waking from sleep is slow, and then sleeps.
#pragma once

#include <sched.h>

#include <utility>

#include "base/clock.hpp"
#include "mpi/port/account.hpp"
#include "mpi/port/listeners.hpp"

namespace tidelock::mpi::port {

// Whether somebody else may need this core to produce what the rank waits for.
inline bool shares_core() { return channel.page->pacing.crowded || channel.worker->is_awake(); }

// Marks a wait, so that the rank's worker can tell how long it computes between two.
class BetweenSteps {
 public:
  BetweenSteps() {
    if (!is_timed_ || step_began == Time{}) return;
    const Time step = read_clock() - step_began;
    channel.mailbox->worked_us.fetch_add(1 + step / 1us, std::memory_order_relaxed);
  }
  ~BetweenSteps() {
    if (is_timed_) step_began = read_clock();
  }
  BetweenSteps(const BetweenSteps&) = delete;
  BetweenSteps& operator=(const BetweenSteps&) = delete;

 private:
  [[gnu::tls_model("initial-exec")]] static inline thread_local Time step_began{};

  // A rank that takes delegations needs a worker that yields to it.
  const bool is_timed_ = channel.page->pacing.has_one_core && !has_taken_delegations;
};

class Patience {
 public:
  explicit Patience(Time poll_for) : poll_for_(poll_for) {}

  // Lets a moment pass after a poll that found nothing. Returns false when it is time to sleep.
  bool linger() {
    const Time now = read_clock();
    Polling::found_nothing(now);
    if (!std::exchange(waiting_, true)) started_ = yielded_ = now;
    if (now - started_ > poll_for_) return false;
    if (shares_core() || now - yielded_ >= kYieldEvery) {
      yielded_ = now;
      sched_yield();
    }
    return true;
  }

 private:
  // Even a job that fits the host may find it busy with others. But a yield to anything that
  // computes lasts a whole time slice, so it must be rarer than the waits of a job that is in step.
  static constexpr Time kYieldEvery = 64us;

  Time poll_for_;
  bool waiting_ = false;
  Time started_{};
  Time yielded_{};
};

}  // namespace tidelock::mpi::port
