// Which losses the survivors of a job knew of when they left it.
#pragma once

#include <map>

#include "protocol/cluster/datagram.hpp"

namespace tidelock::protocol::cluster {

// What one machine knows to be lost, in the first world's family.
struct Losses {
  std::map<MachineId, std::uint32_t> failed_ranks;
  MachineSet machines;
};

// For a survivor that leaves now. `losses.machines` includes the `final` ones.
OutlivedLosses outlive(const Losses& losses, const MachineSet& final);
// Keeps, for each machine, the word of the survivor that knew more.
void merge(OutlivedLosses& into, const OutlivedLosses& other);
// Marks the machines on which one of the losses was not outlived.
OutlivedLosses checked_against(OutlivedLosses outlived, const Losses& losses);

}  // namespace tidelock::protocol::cluster
