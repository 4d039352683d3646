// PBS knows nothing of a login by ssh, and so would neither count its processes nor end them.
#pragma once

#include "launch/plan/plan.hpp"

namespace tidelock::launch {

// Makes this login's session a part of the PBS job in which mpiexec runs, if there is one. Returns
// a line for the user if that fails.
std::string attach_to_pbs(const Plan& plan, MachineId self);

}  // namespace tidelock::launch
