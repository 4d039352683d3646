// A copy from memory that may turn invalid at any moment. Each step waits in registers until it is
// known to have been read in time.
#pragma once

#include <algorithm>

#include "data/wide_copy.hpp"

namespace tidelock {

inline constexpr std::int64_t kCheckedCopyStep = 512;  // at most

#if defined(__x86_64__)

template <int Bytes, class IsValid>
[[gnu::always_inline]] inline bool copy_by_while(std::byte* to, const std::byte* from,
                                                 std::int64_t length, IsValid is_valid) {
  constexpr std::int64_t kMoves = 8;
  const std::int64_t last = length - kMoves * Bytes;
  // The first and the last step may overlap the others, whose stores are aligned. A short copy
  // is not worth the extra step.
  const auto skew = static_cast<std::int64_t>(
      length <= 2 * kCheckedCopyStep ? 0 : reinterpret_cast<std::uintptr_t>(to) % Bytes);
  for (std::int64_t at = 0, next = kMoves * Bytes - skew;; next += kMoves * Bytes) {
    Move<Bytes> step[kMoves];
#pragma GCC unroll 8
    for (std::int64_t i = 0; i < kMoves; ++i) {
      step[i] = *reinterpret_cast<const Move<Bytes>*>(from + at + i * Bytes);
    }
    if (!is_valid()) return false;
#pragma GCC unroll 8
    for (std::int64_t i = 0; i < kMoves; ++i) {
      *reinterpret_cast<Move<Bytes>*>(to + at + i * Bytes) = step[i];
    }
    if (at == last) return true;
    at = std::min(last, next);
  }
}

template <class IsValid>
[[gnu::target("avx512f")]] bool copy_by_64_while(std::byte* to, const std::byte* from,
                                                 std::int64_t length, IsValid is_valid) {
  return copy_by_while<64>(to, from, length, is_valid);
}
template <class IsValid>
[[gnu::target("avx2")]] bool copy_by_32_while(std::byte* to, const std::byte* from,
                                              std::int64_t length, IsValid is_valid) {
  return copy_by_while<32>(to, from, length, is_valid);
}

#endif

// Takes at least one step's length. Returns false if it stops early, or the processor lacks the
// registers. `is_valid` must start with an acquire fence.
template <class IsValid>
bool copy_while([[maybe_unused]] std::byte* to, [[maybe_unused]] const std::byte* from,
                [[maybe_unused]] std::int64_t length, [[maybe_unused]] IsValid is_valid) {
#if defined(__x86_64__)
  if (kWidestMove == 64) return copy_by_64_while(to, from, length, is_valid);
  if (kWidestMove == 32) return copy_by_32_while(to, from, length, is_valid);
#endif
  return false;
}

}  // namespace tidelock
