// The hosts that a batch scheduler has given to this job.
#pragma once

#include "launch/plan/hostfile.hpp"

namespace tidelock::launch {

bool in_slurm_allocation();
// Empty outside an allocation of Slurm or PBS.
std::vector<HostEntry> allocated_hosts();

}  // namespace tidelock::launch
