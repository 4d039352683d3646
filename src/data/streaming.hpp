// Copies into memory that another core has read and will read again, such as a queue or a halo.
// An ordinary store must first take each line back from that core, which between the dies of one
// processor is several times slower than writing past the caches.
#pragma once

#include "data/strided.hpp"

namespace tidelock {

inline constexpr std::int64_t kWorthStreaming = 8 * 1024;

// Other cores see the bytes before any later store.
void stream_copy(std::byte* to, const std::byte* from, std::size_t bytes);

// Copies bytes that this core will not read again.
[[gnu::always_inline]] inline void copy_away(std::byte* to, const std::byte* from,
                                             std::int64_t bytes) {
  if (bytes < kWorthStreaming) return copy_block(to, from, bytes);
  stream_copy(to, from, static_cast<std::size_t>(bytes));
}

}  // namespace tidelock
