// Each rank has a range of numbers of its own, from which it makes ids that are unique in the job:
// contexts, and the ids of messages. The ranges depend on nothing but the rank. They leave out the
// top bit, and everything below kFirstUniqueId.
//
// A rank uses up as many contexts in one agreement as that has members. So the first ranks, among
// which the largest world is, have long ranges. The many that may come later have shorter ones.
#pragma once

#include <optional>

#include "base/ids.hpp"

namespace tidelock::wire {

inline constexpr int kLongRangeBits = 43;
inline constexpr int kShortRangeBits = 35;
inline constexpr std::uint64_t kFirstUniqueId = std::uint64_t{1} << kLongRangeBits;
inline constexpr std::uint64_t kFirstShortRange = std::uint64_t{1} << 62;
inline constexpr Rank kLongRanges = (kFirstShortRange >> kLongRangeBits) - 1;

struct IdRange {
  std::uint64_t first = 0;
  std::uint64_t size = 0;  // a power of two

  // Begins again after the last.
  constexpr std::uint64_t cyclic(std::uint64_t count) const { return first + (count & (size - 1)); }
};

constexpr IdRange ids_of(Rank rank) {
  if (rank < kLongRanges) return {(rank + std::uint64_t{1}) << kLongRangeBits, kFirstUniqueId};
  return {kFirstShortRange + (std::uint64_t{rank - kLongRanges} << kShortRangeBits),
          std::uint64_t{1} << kShortRangeBits};
}

constexpr std::optional<Rank> maker_of(std::uint64_t id) {
  if (id < kFirstUniqueId || id >> 63 != 0) return std::nullopt;
  if (id < kFirstShortRange) return (id >> kLongRangeBits) - 1;
  return kLongRanges + ((id - kFirstShortRange) >> kShortRangeBits);
}

static_assert(maker_of(ids_of(kMostRanks - 1).cyclic(UINT64_MAX)) == kMostRanks - 1);

}  // namespace tidelock::wire
