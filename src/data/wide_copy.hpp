// Copies of a few kilobytes that stay in the nearest caches. For those the C library starts a
// string instruction. That takes half as long again as a loop of vector moves, and on some
// processors twenty times as long if the two buffers lie alike within their pages.
#pragma once

#include <bit>

#include "data/strided.hpp"

namespace tidelock {

// The widest move that the processor makes without lowering its clock: 64, 32 or, if less, 0 bytes.
extern const int kWidestMove;

// Clang ignores the alignment if it stands on an alias template.
template <int Bytes>
struct Unaligned {
  using Vector [[gnu::vector_size(Bytes), gnu::aligned(1), gnu::may_alias]] = char;
};
template <int Bytes>
using Move = typename Unaligned<Bytes>::Vector;
template <int Bytes>
inline constexpr std::integral_constant<int, Bytes> kWidth;

// Cuts a block into moves that do not overlap, of powers of two up to `Widest` bytes. `move` is
// given each width as a constant, and returns whether to go on. The first `lead` bytes, which are
// fewer than `Widest`, have moves of their own. No move is narrower than the greatest power of two
// that divides both lengths.
template <int Widest, class Mover>
[[gnu::always_inline]] inline bool in_moves(std::int64_t lead, std::int64_t length, Mover move) {
  const auto narrow = [&](std::int64_t bytes) __attribute__((always_inline)) {
    const auto part = [&](auto width) __attribute__((always_inline)) {
      if constexpr (width < Widest) return (bytes & width) == 0 || move(width);
      return true;
    };
    return bytes == 0 || (part(kWidth<32>) && part(kWidth<16>) && part(kWidth<8>) &&
                          part(kWidth<4>) && part(kWidth<2>) && part(kWidth<1>));
  };
  if (!narrow(lead)) return false;
  for (length -= lead; length >= Widest; length -= Widest) {
    if (!move(kWidth<Widest>)) return false;
  }
  return narrow(length);
}

// The lead that aligns the wide stores of a block, if it is long enough to gain by that.
template <int Widest>
std::int64_t lead_for(const std::byte* to, std::int64_t length) {
  return length < 8L * Widest ? 0 : -reinterpret_cast<std::intptr_t>(to) & (Widest - 1);
}

// Stores no byte twice, unlike memcpy.
void copy_wide(std::byte* to, const std::byte* from, std::int64_t length);

[[gnu::always_inline]] inline void copy_cached(std::byte* to, const std::byte* from,
                                               std::int64_t length) {
  length >= 2048 ? copy_wide(to, from, length) : copy_block(to, from, length);
}

// As scatter(), for a window. Its owner may answer a store with one of its own, so no byte is
// stored twice.
inline void scatter_once(std::byte* base, const Run& run, const std::byte* packed) {
  if (run.length <= 32 && std::has_single_bit<std::uint64_t>(run.length)) {
    return scatter(base, run, packed);
  }
  for (std::int64_t i = 0; i < run.count; ++i) {
    copy_wide(base + run.offset + i * run.stride, packed + i * run.length, run.length);
  }
}

}  // namespace tidelock
