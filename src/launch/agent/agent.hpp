// The launcher's deputy on one machine. It is the engine's parent and stays outside the machine's
// process group, so it can pass on the last words of a machine that crashes, and clear up after it.
#pragma once

#include "base/fd.hpp"
#include "launch/plan/plan.hpp"

namespace tidelock::launch {

// `launcher` is a socket to it. Returns the status for this process to exit with.
int run_agent(Plan plan, MachineId self, Fd launcher);

}  // namespace tidelock::launch
