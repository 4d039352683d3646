// Which machine each rank runs on.
#pragma once

#include "launch/plan/hostfile.hpp"

namespace tidelock::launch {

struct RankOrder {
  enum class Way : std::uint8_t { kAsListed, kHostByHost, kRoundRobin };
  Way way = Way::kAsListed;
  Rank per_host = 0;  // overrides the hosts' slots, if not 0
};

// A host's own, or as many as `order` gives each.
Rank slots_of(const HostEntry& host, const RankOrder& order);

// The entries of all but the last `spare` hosts. Throws UserError if that leaves none.
std::vector<HostEntry> without_spares(const std::vector<HostEntry>& entries, MachineId spare);

// How many ranks to start if the user does not say.
Rank count_slots(const std::vector<HostEntry>& entries, const RankOrder& order);

// Returns each rank's host, as an index into the distinct hosts. Those in use come first there.
std::vector<MachineId> place_ranks(const std::vector<HostEntry>& entries, const RankOrder& order,
                                   Rank ranks);

}  // namespace tidelock::launch
