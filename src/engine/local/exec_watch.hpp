// Finds ranks that have become another program by exec. Their processes live on, and so would
// their locks.
#pragma once

#include "engine/local/ports.hpp"

namespace tidelock::engine {

class ExecWatch {
 public:
  // Looks at one rank with windows, each in turn. Returns it if it has lost its mark.
  RankPort* tick(std::span<const Ports::Slot> slots);

 private:
  std::size_t ticks_ = 0;
};

}  // namespace tidelock::engine
