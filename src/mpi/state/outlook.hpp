// What a series of offers expects of its future: when to meet next, and how long a save would help.
// See journal/full-calm.md and journal/full-saves.md.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/clock.hpp"

namespace tidelock::mpi::state {

inline constexpr Time kMeetEvery = 1s;
inline constexpr Time kLongestGap = 2s;

// The offers until the next meeting, if the last `stride` of them have taken `spent`. A meeting
// leaves cores idle for a part of a step, so slow steps get two more, where `longest` allows that.
inline std::int64_t next_stride(std::int64_t stride, Time spent, Time longest) {
  constexpr double kMostGrowth = 8;  // the first few steps may be quicker than the rest
  const auto offers_in = [&](std::chrono::duration<double> time) {
    return static_cast<double>(stride) * std::min(time / std::max<Time>(spent, 1ns), kMostGrowth);
  };
  const double next =
      std::min(offers_in(kMeetEvery) + 2, offers_in(std::min(longest, kLongestGap)));
  return std::max<std::int64_t>(static_cast<std::int64_t>(next), 1);
}

// So that the later meetings of slow steps do not stretch the interval between saves.
inline Time longest_gap(Time interval, Time since_save) {
  return std::min(interval, std::max(interval - since_save, kMeetEvery));
}

struct Outlook {
  Time age{};                      // of the series
  std::optional<double> to_come;   // its steps over those so far, if its end is known
  std::optional<Time> until_safe;  // of the last save
  double machine_bytes = 0;        // that a save takes from each machine

  // For how long a save that began now would be safe. A series whose end is unknown is taken to
  // last as long again as it has.
  Time useful() const {
    using Seconds = std::chrono::duration<double>;
    constexpr double kBytesPerSecond = 60e6;  // until a save has been timed
    const Seconds unsafe = until_safe ? *until_safe : Seconds(machine_bytes / kBytesPerSecond);
    const Seconds left = age * to_come.value_or(1) - unsafe;
    return std::chrono::duration_cast<Time>(std::clamp<Seconds>(left, 0s, 1e9s));
  }
};

}  // namespace tidelock::mpi::state
