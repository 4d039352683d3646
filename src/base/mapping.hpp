// Ownership of a shared mapping of part of a file.
//
// Most such memory is other processes' too. So it lies terabytes from a program's arrays, between
// pages that fault, where no overrun reaches it, and core files leave it out.
#pragma once

#include <sys/mman.h>

#include "base/fd.hpp"
#include "base/ids.hpp"

namespace tidelock {

class Mapping {
 public:
  enum class Use : std::uint8_t {
    kOptional,  // by us alone, and refused while addresses or mappings are scarce
    kNeeded,    // by us alone
    kShared,    // by the program, and by other processes
    kOwn,       // by the program alone: it lies among its arrays, and is in its core file
  };

  Mapping() = default;
  // Throws std::system_error. `offset` need not be on a page boundary. If it is, data() is a
  // multiple of `alignment`, a power of two. Any thread may call this.
  Mapping(int fd, std::uint64_t offset, std::size_t bytes, Use use = Use::kOptional,
          std::size_t alignment = 1);
  // Memory that is in no file, as for Use::kOwn.
  static Mapping unshared(std::size_t bytes, std::size_t alignment) {
    return {-1, 0, bytes, Use::kOwn, alignment};
  }
  Mapping(Mapping&& other) noexcept { *this = std::move(other); }
  Mapping& operator=(Mapping&& other) noexcept {
    std::swap(data_, other.data_);
    std::swap(bytes_, other.bytes_);
    std::swap(taken_, other.taken_);
    return *this;
  }
  ~Mapping();

  std::byte* data() const { return data_; }
  std::size_t size() const { return bytes_; }
  template <class T>
  T* as() const {
    return reinterpret_cast<T*>(data_);
  }

 private:
  std::byte* data_ = nullptr;
  std::size_t bytes_ = 0;
  MutableBytes taken_;  // all its addresses
};

}  // namespace tidelock
