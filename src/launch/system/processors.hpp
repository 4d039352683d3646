// This host's processors, as far as this process may use them.
#pragma once

#include <string>
#include <vector>

#include "base/affinity.hpp"

namespace tidelock::launch {

using Processors = std::vector<int>;  // by the kernel's numbers

// Grouped by "hwthread", "core", "socket" or "numa". Groups of one NUMA node are neighbours.
std::vector<Processors> processors_by(const std::string& unit);

}  // namespace tidelock::launch
