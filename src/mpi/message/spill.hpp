// Keeps the bytes of a message outside the process's address space, in a file in memory.
#pragma once

#include <cstdint>
#include <functional>

#include "base/ids.hpp"

namespace tidelock::mpi::message {

class Spill {
 public:
  // Throws std::bad_alloc if the system has no room either, or `ulimit -f` allows none.
  explicit Spill(std::int64_t room);
  ~Spill();
  Spill(const Spill&) = delete;
  Spill& operator=(const Spill&) = delete;

  std::int64_t size() const { return size_; }
  void append(Bytes more);
  // Hands over the bytes in pieces.
  void read(const std::function<void(Bytes)>& take) const;

  // The calls that want arriving messages to be kept in this way. See shortage.hpp.
  static inline int users = 0;

 private:
  std::int64_t offset_;
  std::int64_t size_ = 0;
};

}  // namespace tidelock::mpi::message
