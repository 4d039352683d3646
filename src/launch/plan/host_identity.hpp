// Two machines are trusted to fail apart, so one host must not be two of them under two names.
#pragma once

#include "launch/plan/plan.hpp"

namespace tidelock::launch {

// To be called on the host `own`. Stand-ins, hosts that are named with different ports, and
// different nodes of Slurm count as apart wherever they run.
bool is_this_host(const Plan& plan, const Host& own, const std::string& name, Ip ip);
// Throws UserError if the plan of a job on several hosts has this one under another name too.
void refuse_second_name(const Plan& plan, MachineId self);

}  // namespace tidelock::launch
