// Tells any thread of an engine the time, real and running.
#pragma once

#include "base/running_clock.hpp"
#include "protocol/now.hpp"
#include "protocol/timing.hpp"

namespace tidelock::protocol {

class EngineClock : public RunningClock {
 public:
  explicit EngineClock(std::function<Time()> read)
      : RunningClock(std::move(read), timing::kLongestStep) {}

  Now now() const {
    const auto [real, running] = real_and_running();
    return {real, running};
  }
};

}  // namespace tidelock::protocol
