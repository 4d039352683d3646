// What a machine measures of itself in each period, and tells its neighbours.
#pragma once

#include <algorithm>
#include <vector>

#include "base/ids.hpp"

namespace tidelock::protocol::health {

inline constexpr Time kPeriod = 1s;

// Microseconds on one machine's clock. Differences are right across its wrapping.
using Stamp = std::uint32_t;
inline Stamp stamp_of(Time time) { return static_cast<Stamp>(time / 1us); }
inline std::int32_t microseconds_from(Stamp start, Stamp end) {
  return static_cast<std::int32_t>(end - start);
}

using Thousandths = std::uint16_t;
inline Thousandths thousandths(double share) {
  return static_cast<Thousandths>(1000 * std::clamp(share, 0.0, 1.0));
}

struct Vitals {
  std::uint64_t cores = 0;   // a bit for each that its ranks may use, by its number modulo 64
  std::uint32_t kernel = 0;  // the same for machines that share a host
  std::uint32_t round_trip_us = 0;
  std::uint32_t peak_kbit = 0;     // the most that its links have carried for a while, one way
  std::uint16_t core_percent = 0;  // used by its ranks and its engine
  Thousandths loss = 0;            // these two as in PathReading
  Thousandths loss_on_better_half = 0;
  Thousandths stops = 0;
  Thousandths quota = 0;
  Thousandths other_work = 0;
};

// The median, or the higher of two.
template <class Figure>
Figure typical(std::vector<Vitals> all, Figure Vitals::*figure) {
  if (all.empty()) return 0;
  std::ranges::sort(all, {}, figure);
  return all[all.size() / 2].*figure;
}

}  // namespace tidelock::protocol::health
