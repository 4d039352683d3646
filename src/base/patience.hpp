// How ranks and engines wait: poll for a while, because waking from sleep is slow, and then sleep.
#pragma once

#include <sched.h>

#include <cstdlib>

#include "base/clock.hpp"

namespace tidelock {

class Patience {
 public:
  // On a crowded host, somebody else needs this core to produce what we wait for.
  explicit Patience(bool crowded) : crowded_(crowded) {}

  void reset() { rounds_ = 0; }

  // Lets a moment pass after a poll that found nothing. Returns false when it is time to sleep.
  bool linger() {
    if (rounds_++ == 0) {
      until_ = read_clock() + kLimit;
    } else if ((crowded_ || rounds_ % kRoundsPerYield == 0) && read_clock() > until_) {
      rounds_ = kRoundsPerYield - 1;
      return false;
    }
    if (crowded_ || rounds_ % kRoundsPerYield == 0) sched_yield();
    return true;
  }

 private:
  static constexpr Time kLimit = 200us;
  static constexpr unsigned kRoundsPerYield = 256;

  bool crowded_;
  unsigned rounds_ = 0;
  Time until_{};
};

}  // namespace tidelock
