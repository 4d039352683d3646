// The signs of life between a launcher and an agent. They decide only where output goes and when
// the launcher may exit. No engine ever hears of them.
#pragma once

#include "base/ids.hpp"

namespace tidelock::launch {

inline constexpr Time kBeatInterval = 1s;
inline constexpr Time kSilentAfter = 10s;

// Time in which this process has been running. A suspension must not look like another's silence.
class RunningClock {
 public:
  Time advance(Time reading) {
    if (last_reading_ != Time{}) now_ += std::min<Time>(reading - last_reading_, kBeatInterval);
    last_reading_ = reading;
    return now_;
  }
  Time now() const { return now_; }

 private:
  Time last_reading_{};
  Time now_{};
};

}  // namespace tidelock::launch
