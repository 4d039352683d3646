// The two clocks of an engine.
#pragma once

#include "base/ids.hpp"

namespace tidelock::protocol {

struct Now {
  Time real{};     // for leases, which must run out while the engine is stopped
  Time running{};  // for suspicion, which must not
};

// Earlier than any instant, yet safe to add a duration to.
inline constexpr Time kLongAgo = Time::min() / 2;

}  // namespace tidelock::protocol
