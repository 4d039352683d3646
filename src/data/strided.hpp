// Copies between the blocks of one Run and packed bytes.
#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <vector>

#include "data/claim_line.hpp"
#include "data/run.hpp"

namespace tidelock {

// `base + offset`, in integers because MPI_BOTTOM is a null base with absolute offsets.
inline std::byte* byte_at(const void* base, std::int64_t offset) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  return reinterpret_cast<std::byte*>(reinterpret_cast<std::uintptr_t>(base) + offset);
}

// memcpy, but a short block is two moves that may overlap, which cost far less than the call.
[[gnu::always_inline]] inline void copy_block(std::byte* to, const std::byte* from,
                                              std::int64_t length) {
  const auto both_ends = [=](std::int64_t width) __attribute__((always_inline)) {
    std::memcpy(to, from, width);
    if (length > width) std::memcpy(to + length - width, from + length - width, width);
  };
  if (length < 2 || length > 32) {
    if (length == 0) return;  // an empty buffer may be null, which memcpy does not allow
    // For a length with a known bound, GCC would use a string instruction, which starts slowly.
    if (__builtin_constant_p(length) == 0) asm("" : "+r"(length));
    std::memcpy(to, from, static_cast<std::size_t>(length));
  } else if (length >= 16) {
    both_ends(16);
  } else if (length >= 8) {
    both_ends(8);
  } else if (length >= 4) {
    both_ends(4);
  } else {
    both_ends(2);
  }
}

void copy_many_blocks(std::byte* to, std::int64_t to_stride, const std::byte* from,
                      std::int64_t from_stride, std::int64_t length, std::int64_t count);

[[gnu::always_inline]] inline void copy_blocks(std::byte* to, std::int64_t to_stride,
                                               const std::byte* from, std::int64_t from_stride,
                                               std::int64_t length, std::int64_t count) {
  if (count > 4) return copy_many_blocks(to, to_stride, from, from_stride, length, count);
  for (std::int64_t i = 0; i < count; ++i)
    copy_block(to + i * to_stride, from + i * from_stride, length);
}

// Copies the run's blocks, whose offsets count from `base`, to run.bytes() bytes at `packed`.
[[gnu::always_inline]] inline void gather(std::byte* packed, const void* base, const Run& run) {
  if (run.is_two_words())
    return copy_blocks(packed, 8, byte_at(base, run.offset), run.stride, 8, 2);
  copy_blocks(packed, run.length, byte_at(base, run.offset), run.stride, run.length, run.count);
}

inline void gather(std::byte* packed, const void* base, std::span<const Run> runs) {
  for (const Run& run : runs) {
    gather(packed, base, run);
    packed += run.bytes();
  }
}

// For words that are read and then written, which would fetch each cache line twice.
inline void claim_loose_words(const void* base, std::span<const Run> runs) {
  for (const Run& run : runs) {
    claim_line(byte_at(base, run.offset));
    claim_line(byte_at(base, run.offset + (run.count - 1) * run.stride));
  }
}

inline std::int64_t packed_bytes(std::span<const Run> runs) {
  std::int64_t bytes = 0;
  for (const Run& run : runs) bytes += run.bytes();
  return bytes;
}

inline std::int64_t block_count(std::span<const Run> runs) {
  std::int64_t blocks = 0;
  for (const Run& run : runs) blocks += run.count;
  return blocks;
}

inline Stretch stretch_of(std::span<const Run> runs) {
  Stretch all;
  for (const Run& run : runs) all.cover(run.stretch());
  return all;
}

// Calls `visit` with the Stretch of each block, in the order of the packed bytes.
template <class Visit>
void for_each_block(std::span<const Run> runs, Visit visit) {
  for (const Run& run : runs) {
    for (std::int64_t i = 0, at = run.offset; i < run.count; ++i, at += run.stride) {
      visit(Stretch{at, at + run.length});
    }
  }
}

// The runs that hold the packed bytes from `begin` up to `end`. Whole runs stay as they are.
std::vector<Run> slice(std::span<const Run> runs, std::int64_t begin, std::int64_t end);

// The reverse of gather().
[[gnu::always_inline]] inline void scatter(void* base, const Run& run, const std::byte* packed) {
  if (run.is_two_words())
    return copy_blocks(byte_at(base, run.offset), run.stride, packed, 8, 8, 2);
  copy_blocks(byte_at(base, run.offset), run.stride, packed, run.length, run.length, run.count);
}

}  // namespace tidelock
