// Where the teams of a job start.
#pragma once

#include "launch/plan/placement.hpp"

namespace tidelock::launch {

// Throws UserError unless so many ranks can form such teams.
void check_teams(const TeamPlan& teams, Rank ranks);

// Takes a plan whose ranks lie as they would without teams, and returns its new `machine_of`.
std::vector<MachineId> lay_out_teams(const Plan& plan, const std::vector<HostEntry>& entries,
                                     const RankOrder& order);

}  // namespace tidelock::launch
