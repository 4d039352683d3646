// The machine's clock. Protocol code never reads it; it is handed the time.
#pragma once

#include <ctime>

#include "base/ids.hpp"

namespace tidelock {

// Never steps, and keeps counting while the machine is suspended, which leases rely on.
inline Time read_clock() {
  timespec now{};
  clock_gettime(CLOCK_BOOTTIME, &now);
  return std::chrono::seconds(now.tv_sec) + Time(now.tv_nsec);
}

}  // namespace tidelock
