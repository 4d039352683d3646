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

  void reset() { rounds_ = 0; }

  // Lets a moment pass after a poll that found nothing. Returns false when it is time to sleep.
  bool linger() {
    const bool first = rounds_++ == 0;
    if (first) until_ = read_clock() + temper_.poll_for;
    if (!temper_.crowded && rounds_ % kRoundsPerYield != 0) return true;
    if (!first && read_clock() > until_) return false;
    sched_yield();
    return true;
  }

 private:
  static constexpr unsigned kRoundsPerYield = 256;

  Temper temper_;
  unsigned rounds_ = 0;
  Time until_{};
};

}  // namespace tidelock
