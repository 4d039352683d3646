// Copies of a few kilobytes that stay in the nearest caches. For those the C library starts a
// string instruction. That takes half as long again as a loop of vector moves, and on some
// processors twenty times as long if the two buffers lie alike within their pages.
#pragma once

#include "data/strided.hpp"

namespace tidelock {

// The widest move that the processor makes without lowering its clock: 64, 32 or, if less, 0 bytes.
extern const int kWidestMove;

template <int Bytes>
using Move [[gnu::vector_size(Bytes), gnu::aligned(1), gnu::may_alias]] = char;

void copy_wide(std::byte* to, const std::byte* from, std::int64_t length);

[[gnu::always_inline]] inline void copy_cached(std::byte* to, const std::byte* from,
                                               std::int64_t length) {
  length >= 2048 ? copy_wide(to, from, length) : copy_block(to, from, length);
}

}  // namespace tidelock
