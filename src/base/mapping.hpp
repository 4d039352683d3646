// Ownership of a shared mapping of part of a file.
#pragma once

#include <sys/mman.h>

#include "base/fd.hpp"
#include "base/ids.hpp"

namespace tidelock {

class Mapping {
 public:
  Mapping() = default;
  // Throws std::system_error. `offset` need not be on a page boundary.
  Mapping(int fd, std::uint64_t offset, std::size_t bytes)
      : lead_(offset % static_cast<std::size_t>(getpagesize())), bytes_(bytes) {
    if (bytes == 0) return;
    void* start = mmap(nullptr, lead_ + bytes, PROT_READ | PROT_WRITE, MAP_SHARED, fd,
                       static_cast<off_t>(offset - lead_));
    checked(start == MAP_FAILED ? -1 : 0, "mmap");
    data_ = static_cast<std::byte*>(start) + lead_;
  }
  Mapping(Mapping&& other) noexcept { *this = std::move(other); }
  Mapping& operator=(Mapping&& other) noexcept {
    std::swap(data_, other.data_);
    std::swap(lead_, other.lead_);
    std::swap(bytes_, other.bytes_);
    return *this;
  }
  ~Mapping() {
    if (data_ != nullptr) munmap(data_ - lead_, lead_ + bytes_);
  }

  std::byte* data() const { return data_; }
  std::size_t size() const { return bytes_; }
  template <class T>
  T* as() const {
    return reinterpret_cast<T*>(data_);
  }

 private:
  std::byte* data_ = nullptr;
  std::size_t lead_ = 0;
  std::size_t bytes_ = 0;
};

}  // namespace tidelock
