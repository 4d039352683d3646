#include "data/streaming.hpp"

#include <algorithm>
#include <cstdint>
#include <cstring>

#if defined(__x86_64__)
#include <emmintrin.h>
#endif

namespace tidelock {

void stream_copy(std::byte* to, const std::byte* from, std::size_t bytes) {
#if defined(__x86_64__)
  constexpr std::size_t kLine = 64;
  const std::size_t head = std::min(bytes, -reinterpret_cast<std::uintptr_t>(to) % kLine);
  const std::size_t tail = (bytes - head) % kLine;
  std::memcpy(to, from, head);
  for (std::size_t at = head; at < bytes - tail; at += sizeof(__m128i)) {
    _mm_stream_si128(reinterpret_cast<__m128i*>(to + at),
                     _mm_loadu_si128(reinterpret_cast<const __m128i*>(from + at)));
  }
  std::memcpy(to + bytes - tail, from + bytes - tail, tail);
  _mm_sfence();
#else
  std::memcpy(to, from, bytes);
#endif
}

}  // namespace tidelock
