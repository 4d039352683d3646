// Which slots an attempt gets.
#pragma once

#include <set>

#include "protocol/attempt.hpp"

namespace tidelock::protocol::ensemble {

// Takes free slots out of `offers`: on the fewest machines, and on partly used ones if it can. Slow
// machines give only what the others lack. Returns none if there are too few.
std::vector<SlotRun> take_slots(std::vector<MachineOffer>& offers, std::uint32_t count,
                                bool may_use_slow);
// The same, but off the first of the `unwanted` sets that leaves enough slots, free or not.
std::vector<SlotRun> take_slots_avoiding(const std::vector<std::set<MachineId>>& unwanted,
                                         std::vector<MachineOffer>& offers, std::uint32_t count,
                                         bool may_use_slow);

// Takes slots for teams that start again. `homes` has each one's last slots, by rank. A rank goes
// back to its machine if it can, since its saves are there. A team that finds too few gets none.
std::vector<std::vector<SlotRun>> take_slots_again(const std::vector<std::vector<SlotRun>>& homes,
                                                   std::vector<MachineOffer>& offers);

}  // namespace tidelock::protocol::ensemble
