// How the agent of a new host has it added to a running job, before it starts an engine.
#pragma once

#include "engine/poller.hpp"
#include "launch/machine/supervisor.hpp"

namespace tidelock::launch {

// The host is the plan's last. Afterwards the plan has all the job's machines up to it, and `parts`
// has its id and its welcome. Runs the poller meanwhile. Throws UserError.
// A host that `rejoins` by itself keeps an order to drain, which adding it by hand takes back.
void seek_admission(Plan& plan, MachineParts& parts, engine::Poller& poller, bool rejoins);

}  // namespace tidelock::launch
