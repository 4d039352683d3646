// The threads of a process.
#pragma once

#include <sys/types.h>

#include <vector>

namespace tidelock {

// Empty if the process is gone or hidden. A first thread that has ended is still listed.
std::vector<pid_t> threads_of(pid_t process);

}  // namespace tidelock
