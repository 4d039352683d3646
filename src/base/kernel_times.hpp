// What the kernel has counted of the time of threads and cores.
#pragma once

#include <sys/types.h>

#include <map>
#include <optional>
#include <string>

#include "base/ids.hpp"

namespace tidelock {

struct ThreadTimes {
  Time running{};
  Time ready{};  // but without a core
};
// Takes its folder in /proc. None if it is gone, or the kernel does not tell.
std::optional<ThreadTimes> times_of_thread(const std::string& folder);
// Of all its threads, on a core.
std::optional<Time> time_of_process(pid_t process);

struct CoreTimes {
  Time busy{};
  Time idle{};
  Time for_disk{};  // idle too, while a thread waited for a disk
  Time stolen{};    // by a hypervisor
};
std::map<int, CoreTimes> times_of_cores();

}  // namespace tidelock
