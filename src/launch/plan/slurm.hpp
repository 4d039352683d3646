// All that Tidelock knows of Slurm. Each machine is one task of a step, with all that the
// allocation has on its node, and Tidelock shares that out among the ranks as Slurm would have.
#pragma once

#include "launch/plan/hostfile.hpp"

namespace tidelock::launch::slurm {

bool in_allocation();
// The nodes of every component of the allocation. Throws UserError.
std::vector<HostEntry> allocated_hosts();
// Throws UserError if srun has started several copies of this command.
void refuse_copies();

// Together they run `command` once on each of `machines`.
std::vector<Strings> srun_commands(const Plan& plan, const std::vector<MachineId>& machines,
                                   const Strings& command);
// Whether a NAME=VALUE setting is about the user's tasks, and so is hidden from that srun.
bool describes_tasks(const std::string& setting);

// What a rank is to see in place of the values that its machine's task has in `variables`. `place`
// counts the machine's ranks from 0.
Strings rank_settings(const Plan& plan, const Variables& variables, Rank rank, std::size_t place);

}  // namespace tidelock::launch::slurm
