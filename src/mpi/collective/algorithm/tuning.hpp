// The sizes at which the collectives change algorithm. journal/collective-algorithms.md has the
// reasons.
#pragma once

#include <cstddef>

#include "mpi/collective/shape/tree.hpp"

namespace tidelock::mpi::collective {

inline constexpr std::size_t kSmallBytes = 2048;

// Small messages are worth more of them for fewer rounds. Large ones are not.
inline Radix radix_for(std::size_t message_bytes) {
  if (message_bytes <= kSmallBytes) return {.between = 8, .within = 16};
  if (message_bytes <= 16384) return {.between = 4, .within = 8};
  return {.between = 2, .within = 4};
}

inline Radix radix_for_folding(std::size_t value_bytes) {
  Radix radix = radix_for(value_bytes);
  radix.cut = Cut::kAtPowersOfTwo;
  return radix;
}

inline Grove grove_for(const MachineGroups& machine_groups, std::size_t message_bytes) {
  if (message_bytes <= kSmallBytes && machine_groups.ranks() <= Grove::kMostTrees)
    return Grove(machine_groups);
  return {machine_groups, radix_for(message_bytes)};
}

inline constexpr int kMostTradingAtOnce = 8;
// Whether small totals go from every machine group to every other in one step, of two packets a
// rank.
inline bool can_trade_at_once(const MachineGroups& machine_groups) {
  return machine_groups.count() <= std::min(2 * machine_groups.smallest(), kMostTradingAtOnce);
}

// A shared buffer costs as much as some dozens of small collectives, so a short-lived communicator
// has none.
inline constexpr std::uint64_t kCallsBeforeSharedBuffer = 8;
// Of all its members' values together. Beyond this, each member of a shared buffer folds only a
// slice.
inline constexpr std::size_t kMostFoldedByAll = 8192;
// Without a shared buffer, one more member takes a slice for each so many bytes of them.
inline constexpr std::size_t kMostFoldedByOne = 32 * 1024;

// For algorithms that move the same number of bytes whatever the radix.
inline constexpr Radix kWideRadix{.between = 8, .within = 16};

// From here on, a reduction or broadcast is cut into slices that take different ways.
inline constexpr std::size_t kSlicedBytes = 32 * 1024;
inline constexpr std::size_t kLeastSliceBytes = 8 * 1024;
// A longer reduction is done a piece at a time.
inline constexpr std::size_t kPieceBytes = 4 << 20;

// A larger block of a gather or scatter goes straight between its rank and the root.
inline constexpr std::size_t kLargestRelayedBlock = 2048;
// Up to this many ranks, so does every block of uneven size, and every block of an all-to-all.
inline constexpr int kFewRanks = 16;
// Unless their machines' leaders can save many packets.
inline bool is_worth_routing(const MachineGroups& machine_groups) {
  return machine_groups.ranks() > kFewRanks ||
         (machine_groups.count() > 1 && machine_groups.smallest() >= 4);
}
// A larger block of an all-to-all goes straight to its rank.
inline constexpr std::size_t kLargestRoutedBlock = 256;
// The most that one rank relays for its machine in an all-to-all.
inline constexpr std::size_t kMostRoutedBytes = 16 << 20;

// How many peers a rank serves at once, where it must serve them all.
inline constexpr int kPeersAtOnce = 32;

}  // namespace tidelock::mpi::collective
