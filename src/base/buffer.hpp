// A growable run of bytes that, unlike std::vector, does not clear what it is about to overwrite.
#pragma once

#include <boost/container/vector.hpp>

#include "base/ids.hpp"

namespace tidelock {

class Buffer {
 public:
  // Appends `bytes` of unset space. Earlier pointers into the buffer become invalid.
  std::byte* extend(std::size_t bytes) {
    const std::size_t before = size();
    resize(before + bytes);
    return data() + before;
  }
  void resize(std::size_t bytes) { bytes_.resize(bytes, boost::container::default_init); }
  void reserve(std::size_t bytes) { bytes_.reserve(bytes); }
  void clear() { bytes_.clear(); }

  std::byte* data() { return bytes_.data(); }
  std::size_t size() const { return bytes_.size(); }
  std::size_t capacity() const { return bytes_.capacity(); }
  bool empty() const { return bytes_.empty(); }
  Bytes view() const { return {bytes_.data(), bytes_.size()}; }

 private:
  boost::container::vector<std::byte> bytes_;
};

}  // namespace tidelock
