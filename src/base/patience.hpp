// How ranks and engines wait: poll for a while, because waking from sleep is slow, and then sleep.
#pragma once

#include <sched.h>

#include "base/clock.hpp"

namespace tidelock {

struct Temper {
  bool crowded = false;  // somebody else needs this core to produce what we wait for
  Time poll_for{};
};

class Patience {
 public:
  explicit Patience(Temper temper) : temper_(temper) {}

  void reset() { waiting_ = false; }

  // Lets a moment pass after a poll that found nothing. Returns false when it is time to sleep.
  bool linger() {
    const Time now = read_clock();
    if (!std::exchange(waiting_, true)) started_ = yielded_ = now;
    if (now - started_ > temper_.poll_for) return false;
    if (temper_.crowded || now - yielded_ >= kYieldEvery) {
      yielded_ = now;
      sched_yield();
    }
    return true;
  }

 private:
  // Even a job that fits the host may find it busy with others.
  static constexpr Time kYieldEvery = 4us;

  Temper temper_;
  bool waiting_ = false;
  Time started_{};
  Time yielded_{};
};

}  // namespace tidelock
