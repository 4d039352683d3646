// The latest result of a series of agreements. A rank's engine keeps it, and gives it to members
// that have lost their way to it, so that they need not wait for that rank's next MPI call.
// See docs/internals/message-design.md.
#pragma once

#include "wire/record.hpp"

namespace tidelock::wire {

struct SeriesName {
  ContextId context;
  std::uint64_t series;
  auto operator<=>(const SeriesName&) const = default;
};

// From a rank to its own engine, before its first vote and when it forgets the series.
struct NoteSeries {
  static constexpr Kind kKind = Kind::kNoteSeries;
  SeriesName name;
  std::uint64_t is_open;
};

// From a rank to its own engine, and from there to an asker. Part of the result follows.
struct ResultPiece {
  static constexpr Kind kKind = Kind::kResultPiece;
  enum Place : std::uint64_t { kMoreFollow, kLast, kSeriesForgotten };
  SeriesName name;
  std::uint64_t round;
  Place place;
};

// To another member's engine, which answers once that member has the result.
struct AskResult {
  static constexpr Kind kKind = Kind::kAskResult;
  SeriesName name;
  std::uint64_t round;
};

}  // namespace tidelock::wire
