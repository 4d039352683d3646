// This host's processors, as far as this process may use them.
#pragma once

#include <sched.h>

#include <string>
#include <vector>

namespace tidelock::launch {

using Processors = std::vector<int>;  // by the kernel's numbers

Processors allowed_processors();
// Grouped by "hwthread", "core", "socket" or "numa". Groups of one NUMA node are neighbours.
std::vector<Processors> processors_by(const std::string& unit);
cpu_set_t to_cpu_set(const Processors& processors);

}  // namespace tidelock::launch
