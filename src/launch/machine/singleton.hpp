// The engine of a program that was started with no launcher. See mpi/port/singleton.hpp.
#pragma once

#include <sys/types.h>

namespace tidelock::launch {

// Returns at once, and leaves the engine running in a process of its own.
int serve_singleton(pid_t rank, int descriptor_floor);

}  // namespace tidelock::launch
