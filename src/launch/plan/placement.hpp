// Which machine each rank runs on.
#pragma once

#include "launch/plan/hostfile.hpp"

namespace tidelock::launch {

struct RankOrder {
  Rank per_host = 0;  // overrides the hosts' slots, if not 0
  bool round_robin = false;
};

// How many ranks to start if the user does not say.
Rank count_slots(const std::vector<HostEntry>& hosts, const RankOrder& order);

// Returns the index in `hosts` of each rank's host. The hosts in use are a prefix of the list.
std::vector<MachineId> place_ranks(const std::vector<HostEntry>& hosts, const RankOrder& order,
                                   Rank ranks);

}  // namespace tidelock::launch
