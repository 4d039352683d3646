// Bounds what a rank keeps about communicators that have ended.
#pragma once

#include <array>
#include <utility>

#include "base/ids.hpp"

namespace tidelock::mpi::port {

class LatestContexts {
 public:
  // Returns the one that it pushes out, or zero.
  ContextId push(ContextId context) {
    return std::exchange(ring_[pushed_++ % ring_.size()], context);
  }

 private:
  std::array<ContextId, 128> ring_{};
  std::size_t pushed_ = 0;
};

}  // namespace tidelock::mpi::port
