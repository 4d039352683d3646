// Turns what the user asked for into a plan, by looking at this host and its surroundings.
#pragma once

#include "launch/plan/command_line.hpp"

namespace tidelock::launch {

// Throws UserError, with status 0 if --self names a host that gets no rank.
Plan make_plan(CommandLine request);

}  // namespace tidelock::launch
