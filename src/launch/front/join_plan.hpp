// The plan for `mpiexec --join`, which is the running job's with this host added.
#pragma once

#include "launch/plan/command_line.hpp"

namespace tidelock::launch {

// Both throw UserError. The first gives the plan as that member has it.
Plan ask_for_plan(const std::string& name, const Address& member, const Key& key);
Plan fetch_join_plan(const CommandLine& request);

}  // namespace tidelock::launch
