// Cuts scattered stores into steps, and fetches the cache lines of each ahead. The stores alone
// would wait for other cores' lines almost one at a time.
#pragma once

#include <algorithm>

#include "data/claim_line.hpp"
#include "data/strided.hpp"
#include "wire/queue.hpp"

namespace tidelock::mpi::rma {

inline constexpr std::int64_t kLineBytes = wire::kCacheLine;
inline constexpr std::int64_t kStepLines = 64;

class Steps {
 public:
  explicit Steps(std::span<const Run> runs) : runs_(runs) {}

  // After the last, one with no blocks.
  [[gnu::always_inline]] Run next() {
    if (runs_.empty()) return {.count = 0};
    const Run& run = runs_.front();
    const std::int64_t offset = run.offset + taken_ * run.stride;
    const std::int64_t lines = (run.length + kLineBytes - 1) / kLineBytes;
    std::int64_t count = run.count - taken_;
    if (count > 1 && count * lines > kStepLines) {
      count = std::max<std::int64_t>(kStepLines / lines, 1);
      taken_ += count;
    } else {
      runs_ = runs_.subspan(1);
      taken_ = 0;
    }
    return {offset, run.length, count, run.stride};
  }

 private:
  std::span<const Run> runs_;
  std::int64_t taken_ = 0;  // blocks of the first
};

[[gnu::always_inline]] inline void claim_lines(const std::byte* base, const Run& step) {
  // The processor fetches the rest of a long block by itself.
  const std::int64_t last = std::min(step.length, kStepLines * kLineBytes) - 1;
  const std::byte* block = byte_at(base, step.offset);
  for (std::int64_t i = 0; i < step.count; ++i, block += step.stride) {
    for (std::int64_t at = 0; at < last - 7; at += kLineBytes) claim_line(block + at);
    claim_line(block + last);
  }
}

}  // namespace tidelock::mpi::rma
