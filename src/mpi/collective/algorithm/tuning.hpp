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

inline Grove grove_for(const Islands& islands, std::size_t message_bytes) {
  if (message_bytes <= kSmallBytes && islands.ranks() <= Grove::kMostTrees) return Grove(islands);
  return {islands, radix_for(message_bytes)};
}

// For algorithms that move the same number of bytes whatever the radix.
inline constexpr Radix kWideRadix{.between = 8, .within = 16};

// Ranks on one machine fetch large data themselves, side by side, so a wide tree suits any size.
inline Radix radix_down(std::size_t message_bytes) {
  return {radix_for(message_bytes).between, kWideRadix.within};
}

// From here on, a reduction or broadcast is cut into slices that take different ways.
inline constexpr std::size_t kSlicedBytes = 32 * 1024;
inline constexpr std::size_t kLeastSliceBytes = 8 * 1024;
// A longer reduction is done a piece at a time.
inline constexpr std::size_t kPieceBytes = 4 << 20;

// A larger block of a gather or scatter goes straight between its rank and the root.
inline constexpr std::size_t kLargestRelayedBlock = 2048;
// Up to this many ranks, so does every block of uneven size, and every block of an all-to-all.
inline constexpr int kFewRanks = 16;
// A larger block of an all-to-all goes straight to its rank.
inline constexpr std::size_t kLargestRoutedBlock = 256;
// The most that one rank relays for its machine in an all-to-all.
inline constexpr std::size_t kMostRoutedBytes = 16 << 20;

// How many peers a rank serves at once, where it must serve them all.
inline constexpr int kPeersAtOnce = 32;

}  // namespace tidelock::mpi::collective
