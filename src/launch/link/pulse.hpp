// The signs of life between a launcher and an agent. They decide only where output goes and when
// the launcher may exit. No engine ever hears of them.
#pragma once

#include "base/running_clock.hpp"

namespace tidelock::launch {

inline constexpr Time kBeatInterval = 1s;
inline constexpr Time kSilentAfter = 10s;

}  // namespace tidelock::launch
