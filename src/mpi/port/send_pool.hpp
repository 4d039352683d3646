// Hands out the space in this rank's send pool. Each block is free again once all its bodies have
// been read, so a receiver that is slow holds up no other, and only the pages in use are ever
// touched.
#pragma once

#include <array>
#include <boost/container/static_vector.hpp>
#include <optional>

#include "wire/local_ring.hpp"

namespace tidelock::mpi::port {

class SendPoolSpace {
 public:
  static constexpr std::size_t kBlockBytes = wire::SendPool::kBlockBytes;
  static constexpr std::size_t kBlocks = wire::SendPool::kBlocks;

  // The place for a body of at most kBlockBytes. `tidy` is called before a new block is touched,
  // to release what it can.
  template <class Tidy>
  std::optional<std::uint32_t> take(std::size_t bytes, Tidy tidy) {
    if (used_ + bytes > kBlockBytes) {
      if (free_.empty()) tidy();
      if (!open_block()) return std::nullopt;
    }
    ++unread_[open_];
    const std::size_t lines = (bytes + wire::kCacheLine - 1) / wire::kCacheLine;
    return open_ * kBlockBytes + std::exchange(used_, used_ + lines * wire::kCacheLine);
  }

  void release(std::uint32_t place) {
    const std::size_t block = place / kBlockBytes;
    if (--unread_[block] == 0 && block != open_) free_.push_back(block);
  }

  // Where the next bodies will go, and up to `most` bytes of room there.
  std::pair<std::size_t, std::size_t> upcoming(std::size_t most) const {
    return {open_ * kBlockBytes + used_, std::min(most, kBlockBytes - used_)};
  }

  std::size_t used_bytes() const { return (touched_ - free_.size()) * kBlockBytes; }

 private:
  bool open_block() {
    if (unread_[open_] > 0) {
      if (free_.empty()) {
        if (touched_ == kBlocks) return false;
        free_.push_back(touched_++);
      }
      open_ = free_.back();
      free_.pop_back();
    }
    used_ = 0;
    return true;
  }

  std::array<std::uint16_t, kBlocks> unread_{};  // bodies in each block
  boost::container::static_vector<std::uint16_t, kBlocks> free_;
  std::size_t touched_ = 1;
  std::size_t open_ = 0;
  std::size_t used_ = 0;  // of the open block
};

}  // namespace tidelock::mpi::port
