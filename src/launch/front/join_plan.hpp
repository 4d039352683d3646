// The plan for `mpiexec --join`, which is the running job's with this host added.
#pragma once

#include "launch/plan/command_line.hpp"

namespace tidelock::launch {

// Asks the member for it. Throws UserError.
Plan fetch_join_plan(const CommandLine& request);

}  // namespace tidelock::launch
