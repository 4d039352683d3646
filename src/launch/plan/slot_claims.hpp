// Keeps jobs that one script runs side by side in an allocation off each other's slots. A launcher
// locks a byte of a file for each slot that it takes, and the kernel frees them when it ends.
#pragma once

#include "launch/plan/placement.hpp"

namespace tidelock::launch {

// Takes slots of `allocated` for as long as this process lives, and returns the list on which to
// place the ranks. If too few are free, it says so and returns the whole list.
// With `keeps_rest`, the job also keeps the free slots that its first ranks do not need.
std::vector<HostEntry> claim_slots(const std::string& allocation_id,
                                   const std::vector<HostEntry>& allocated, const RankOrder& order,
                                   Rank ranks, bool keeps_rest);

}  // namespace tidelock::launch
