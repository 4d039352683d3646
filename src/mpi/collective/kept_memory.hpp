// Working memory that is kept between calls, since fresh pages cost more than copying to them.
#pragma once

#include <mutex>
#include <vector>

#include "base/buffer.hpp"

namespace tidelock::mpi::collective {

class KeptMemory {
 public:
  KeptMemory() = default;
  ~KeptMemory() {
    if (buffer_.capacity() == 0 || buffer_.capacity() > kLargestKept) return;
    const std::lock_guard lock(mutex);
    if (spares.size() < kMostKept) spares.push_back(std::move(buffer_));
  }
  KeptMemory(const KeptMemory&) = delete;
  KeptMemory& operator=(const KeptMemory&) = delete;

  // Its earlier contents are lost.
  MutableBytes take(std::size_t bytes) {
    if (const std::lock_guard lock(mutex);
        buffer_.capacity() == 0 && bytes > 0 && !spares.empty()) {
      buffer_ = std::move(spares.back());
      spares.pop_back();
    }
    buffer_.clear();
    return {buffer_.extend(bytes), bytes};
  }

 private:
  static constexpr std::size_t kLargestKept = 4 << 20;
  static constexpr std::size_t kMostKept = 4;
  static inline std::mutex mutex;  // files are read and written outside the library's lock
  static inline std::vector<Buffer> spares;

  Buffer buffer_;
};

}  // namespace tidelock::mpi::collective
