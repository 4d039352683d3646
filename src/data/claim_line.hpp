// Starts to fetch a cache line that is about to be written.
#pragma once

namespace tidelock {

// The builtin needs a compiler option to use this instruction, which all such processors accept.
[[gnu::always_inline]] inline void claim_line(const void* place) {
#if defined(__x86_64__)
  asm volatile("prefetchw (%0)" : : "r"(place));
#else
  __builtin_prefetch(place, 1);
#endif
}

}  // namespace tidelock
