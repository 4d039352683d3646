// Judges the ends of an attempt's strays, which are the processes that its ranks left running.
#pragma once

#include <map>

#include "base/clock.hpp"
#include "base/ids.hpp"

namespace tidelock::launch {

// The longest that a signal takes to show, after another effect of the same act.
inline constexpr Time kSignalLag = 250ms;

class AttemptStrays {
 public:
  void rank_ended(Rank rank, Time now) { last_end_[rank] = now; }
  void stray_ended(Rank rank, int wait_status, Time now);

  bool any_has_ended() const { return any_has_ended_; }
  // The signal that cut one short, or 0.
  int fatal_signal() const { return fatal_signal_; }

 private:
  std::map<Rank, Time> last_end_;  // of each rank that has ended, or of a stray of its since
  bool any_has_ended_ = false;
  int fatal_signal_ = 0;
};

}  // namespace tidelock::launch
