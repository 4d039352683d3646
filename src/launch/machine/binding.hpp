// Which processors a rank may run on.
#pragma once

#include <sched.h>

#include <string>
#include <vector>

namespace tidelock::launch {

// The processors that this process may use, grouped by the unit of --bind-to. Empty for "none".
std::vector<cpu_set_t> processor_groups(const std::string& unit);

}  // namespace tidelock::launch
