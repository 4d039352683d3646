// What an agent tells the launcher of its ranks' output.
#pragma once

#include <cstdint>

namespace tidelock::launch {

enum class OutputState : std::uint8_t {
  kOpen,   // something runs that may add to it
  kHeld,   // nothing does, but some has yet to be sent
  kWhole,  // all has been sent
};

}  // namespace tidelock::launch
