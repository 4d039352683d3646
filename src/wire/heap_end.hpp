// An attempt's ranks are killed together, so none is left to free the buffers that they share.
// Those lie at the end of one rank's own heap, which the engine frees only when the attempt ends.
#pragma once

#include "wire/arena.hpp"

namespace tidelock::wire {

// Zero if `ulimit -f` leaves no room for that.
inline std::uint64_t bytes_at_heap_end(const Heaps& heaps) {
  return heaps.own_bytes == Heaps::kAmple ? Heaps::kAmple / 64 : 0;
}

}  // namespace tidelock::wire
