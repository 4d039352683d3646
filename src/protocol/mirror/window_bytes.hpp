// The bytes of one copy of a mirrored window. Pages of zeros take no memory.
#pragma once

#include <cstdlib>

#include "base/archive.hpp"
#include "protocol/mirror/image.hpp"
#include "protocol/rma/memory.hpp"

namespace tidelock::protocol::mirror {

class WindowBytes {
 public:
  WindowBytes() { grow(0); }

  std::int64_t size() const { return size_; }
  MutableBytes all() const { return {bytes_.get(), static_cast<std::size_t>(size_)}; }
  // The bytes may move.
  void grow(std::int64_t size);
  // Those that are not whole pages of zeros.
  std::vector<Image::Extent> extents() const;
  void archive(Archive& io);

  // For a server, until the bytes move. `before_write` may be empty, which is faster.
  std::unique_ptr<Memory> memory(std::function<void(std::span<const Run>)> before_write) const;

 private:
  struct Free {
    void operator()(std::byte* bytes) const { std::free(bytes); }
  };

  std::unique_ptr<std::byte, Free> bytes_;
  std::int64_t size_ = 0;
  std::int64_t capacity_ = 0;
};

}  // namespace tidelock::protocol::mirror
