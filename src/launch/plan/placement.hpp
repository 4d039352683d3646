// Which machine each rank runs on.
#pragma once

#include "launch/plan/hostfile.hpp"

namespace tidelock::launch {

struct RankOrder {
  enum class Way : std::uint8_t { kAsListed, kHostByHost, kRoundRobin };
  Way way = Way::kAsListed;
  Rank per_host = 0;  // overrides the hosts' slots, if not 0
};

// How many ranks to start if the user does not say.
Rank count_slots(const std::vector<HostEntry>& entries, const RankOrder& order);

// Returns each rank's host, as an index into the distinct hosts. Those in use come first there.
std::vector<MachineId> place_ranks(const std::vector<HostEntry>& entries, const RankOrder& order,
                                   Rank ranks);

}  // namespace tidelock::launch
