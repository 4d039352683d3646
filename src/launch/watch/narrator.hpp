// Records of events as lines that a scientist can read. Records that are alike share a line.
#pragma once

#include "launch/link/json.hpp"

namespace tidelock::launch {

Strings narrate(const std::vector<Json>& records);
// Of one that has no copy in memory, given that field of its record.
std::string describe_lost_checkpoint(const std::string& on_disk);
// The ranks that a machine's outcome counts as lost, a line for each cause.
Strings narrate_losses(const Plan& plan, const Json& outcome);

}  // namespace tidelock::launch
