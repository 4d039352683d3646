// The two clocks of the measurements.
#pragma once

#include <chrono>

namespace ensemble {

template <class Clock>
double seconds_on() noexcept {
  return std::chrono::duration<double>(Clock::now().time_since_epoch()).count();
}

inline double clock_start = seconds_on<std::chrono::steady_clock>();

// The seconds since this process started, unless the clock has been set.
inline double now() { return seconds_on<std::chrono::steady_clock>() - clock_start; }
inline void set_clock(double seconds) { clock_start += now() - seconds; }
// The seconds since 1970, by this host's clock.
inline double date() { return seconds_on<std::chrono::system_clock>(); }

}  // namespace ensemble
