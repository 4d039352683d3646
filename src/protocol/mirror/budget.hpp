// Keeps a machine from copying all its windows at once, which would take its memory and its time.
#pragma once

#include <atomic>
#include <memory>

#include "base/buffer.hpp"

namespace tidelock::protocol::mirror {

class Budget {
 public:
  // Whether another copy may be made, of any size.
  bool is_open() const { return *taken_ < kBytes; }
  // The copy counts for as long as the result lives. Any thread may let go of that.
  std::shared_ptr<Buffer> hold(Buffer copy) {
    const std::size_t bytes = copy.size();
    *taken_ += bytes;
    return {new Buffer(std::move(copy)), [bytes, taken = taken_](const Buffer* held) {
              *taken -= bytes;
              delete held;
            }};
  }

 private:
  static constexpr std::size_t kBytes = 32 << 20;

  const std::shared_ptr<std::atomic<std::size_t>> taken_ =
      std::make_shared<std::atomic<std::size_t>>();
};

}  // namespace tidelock::protocol::mirror
