// The measure by which long jobs are cut into slices. Protocol code reads no clock, so it
// estimates.
#pragma once

#include <cstdint>

namespace tidelock::protocol {

using Effort = std::int64_t;  // about a nanosecond

inline constexpr Effort kSlice = 500'000;

}  // namespace tidelock::protocol
