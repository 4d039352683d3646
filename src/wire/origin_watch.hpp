// Lets a rank sleep until each of several origins has written to its window, and be woken once.
#pragma once

#include <atomic>
#include <cstdint>

#include "base/ids.hpp"

namespace tidelock::wire {

// Origins that share a bit only end a wait early. The number of bits is prime, so that the ranks of
// a group share none, however far apart they are placed.
using OriginBits = std::uint64_t;
inline constexpr unsigned kOriginBits = 61;
inline constexpr OriginBits kAllOrigins = (OriginBits{1} << kOriginBits) - 1;

inline OriginBits bit_of_origin(ContextId window, Rank origin) {
  return OriginBits{1} << (window % kOriginBits * 17 + origin) % kOriginBits;
}

struct OriginWatch {
  static constexpr OriginBits kWaiting = OriginBits{1} << 63;

  // Those whose next write the rank wants to know of. Each writer clears its own.
  std::atomic<OriginBits> silent;
  // Those that the rank waits for, with kWaiting, or zero.
  std::atomic<OriginBits> awaited;
  // Where its inbox ends once the answers to its unlocks have come, or zero if none is awaited.
  std::atomic<std::uint64_t> answered_at;
  // Where it ended after the latest answer for which the rank was not woken.
  std::atomic<std::uint64_t> inbox_end;

  // Returns whether that is news to the rank.
  bool note_writes(OriginBits origins) {
    return (silent.load() & origins) != 0 && (silent.fetch_and(~origins) & origins) != 0;
  }
  bool is_awaited() const { return awaited.load() != 0; }
  // Whether the rank waits, and all that it waits for has come.
  bool is_met() const {
    return is_awaited() && (silent.load() & awaited.load()) == 0 && inbox_end >= answered_at;
  }
};

}  // namespace tidelock::wire
