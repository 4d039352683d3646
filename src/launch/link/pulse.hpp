// The signs of life between a launcher and an agent. They decide only where output goes and when
// the launcher may exit. No engine ever hears of them.
#pragma once

#include "base/running_clock.hpp"

namespace tidelock::launch {

inline constexpr Time kBeatInterval = 1s;
inline constexpr Time kSilentAfter = 10s;
// How long Ctrl-Z waits for a host whose connection was reset to call again.
inline constexpr Time kTimeToSuspend = 3 * kBeatInterval;

// A second SIGTERM ends the time that ranks have to save, unless it comes this soon: `timeout`
// sends each signal twice.
inline constexpr Time kSameSignal = 1s;

}  // namespace tidelock::launch
