// Starts to fetch memory that other cores hold, so that the cache misses overlap with other work.
// Only its first lines: the processor sees for itself where a long copy is going.
#pragma once

#include <algorithm>

#include "base/ids.hpp"

namespace tidelock {

inline constexpr std::size_t kPrefetchStep = 64;

inline void prefetch(Bytes bytes) {
  for (std::size_t at = 0; at < std::min<std::size_t>(bytes.size(), 1024); at += kPrefetchStep) {
    __builtin_prefetch(&bytes[at]);
  }
}

inline void prefetch_to_write(MutableBytes bytes) {
  for (std::size_t at = 0; at < std::min<std::size_t>(bytes.size(), 2048); at += kPrefetchStep) {
#ifdef __x86_64__
    asm volatile("prefetchw %0" : : "m"(bytes[at]));  // the builtin gives it only with -mprfchw
#else
    __builtin_prefetch(&bytes[at], 1);
#endif
  }
}

}  // namespace tidelock
