// The strided copy loop, with the short block lengths compiled to plain moves.
#include "data/strided.hpp"

#include <algorithm>

namespace tidelock {

void copy_many_blocks(std::byte* to, std::int64_t to_stride, const std::byte* from,
                      std::int64_t from_stride, std::int64_t length, std::int64_t count) {
  const auto copy = [=](std::size_t bytes) __attribute__((always_inline)) {
#pragma GCC unroll 4
    for (std::int64_t i = 0; i < count; ++i) {
      std::memcpy(to + i * to_stride, from + i * from_stride, bytes);
    }
  };
  switch (length) {
    case 1:
      return copy(1);
    case 2:
      return copy(2);
    case 4:
      return copy(4);
    case 8:
      return copy(8);
    case 12:
      return copy(12);
    case 16:
      return copy(16);
    case 24:
      return copy(24);
    case 32:
      return copy(32);
    default:
      return copy(static_cast<std::size_t>(length));
  }
}

std::vector<Run> slice(std::span<const Run> runs, std::int64_t begin, std::int64_t end) {
  std::vector<Run> parts;
  for (const Run& run : runs) {
    const std::int64_t stop = std::min(end, run.bytes());
    for (std::int64_t at = std::max<std::int64_t>(begin, 0); at < stop;
         at += parts.back().bytes()) {
      const std::int64_t into = at % run.length;
      const std::int64_t length = std::min(run.length - into, stop - at);
      parts.push_back({run.offset + at / run.length * run.stride + into, length,
                       length == run.length ? (stop - at) / length : 1, run.stride});
    }
    begin -= run.bytes();
    end -= run.bytes();
  }
  return parts;
}

}  // namespace tidelock
