// Copies between the blocks of one Run and packed bytes.
#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>

#include "data/run.hpp"

namespace tidelock {

// `base + offset`, in integers because MPI_BOTTOM is a null base with absolute offsets.
inline std::byte* byte_at(const void* base, std::int64_t offset) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  return reinterpret_cast<std::byte*>(reinterpret_cast<std::uintptr_t>(base) + offset);
}

void copy_blocks(std::byte* to, std::int64_t to_stride, const std::byte* from,
                 std::int64_t from_stride, std::int64_t length, std::int64_t count);

// Copies the run's blocks, whose offsets count from `base`, to run.bytes() bytes at `packed`.
inline void gather(std::byte* packed, const void* base, const Run& run) {
  const std::byte* first = byte_at(base, run.offset);
  if (run.count == 1) {
    std::memcpy(packed, first, static_cast<std::size_t>(run.length));
  } else {
    copy_blocks(packed, run.length, first, run.stride, run.length, run.count);
  }
}

// The reverse of gather().
inline void scatter(void* base, const Run& run, const std::byte* packed) {
  std::byte* first = byte_at(base, run.offset);
  if (run.count == 1) {
    std::memcpy(first, packed, static_cast<std::size_t>(run.length));
  } else {
    copy_blocks(first, run.stride, packed, run.length, run.length, run.count);
  }
}

}  // namespace tidelock
