// The process that the user started: it starts the agents, shows what they send, and exits with the
// job's status. The job does not depend on it.
#pragma once

#include "launch/plan/plan.hpp"

namespace tidelock::launch {

int run_launcher(Plan plan);

}  // namespace tidelock::launch
