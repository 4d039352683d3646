// All that Tidelock knows of Slurm. Each machine is the only task of a step, with all that the
// allocation has on its node, and Tidelock shares that out among the ranks as Slurm would have.
#pragma once

#include "launch/plan/hostfile.hpp"

namespace tidelock::launch::slurm {

// Set for the tasks of `srun --pty`. An agent has it too, and must keep it from the ranks.
inline constexpr const char* kTerminalVariable = "SLURM_PTY_PORT";

bool in_allocation();
// The nodes that every component of the allocation still has. Says which it has lost, and throws
// UserError.
std::vector<HostEntry> allocated_hosts();
// Slurm takes minutes to mark a dead node down. This takes out, and names, those of the nodes that
// srun could not reach.
void drop_silent(std::vector<HostEntry>& nodes);
// Whether the site has proctrack/pgid.
bool tracks_process_groups();
// Whether one of a job's several ranks has run this command. Its own job then belongs on its host.
bool is_among_ranks();
// Throws UserError if srun has started several copies of this command.
void refuse_copies();

// Finds the node that the user means, by any of its names or its address.
class NodeFinder {
 public:
  explicit NodeFinder(std::vector<HostEntry> nodes) : nodes_(std::move(nodes)) {}

  // Null if there is none. Throws UserError if a name has no address.
  const HostEntry* find(const HostEntry& entry);
  std::string names() const;

 private:
  std::vector<HostEntry> nodes_;
  std::vector<Ip> addresses_;  // of each node, once a name has failed to match
};

// Runs `command` on the machine's node.
Strings srun_command(const Plan& plan, MachineId machine, const Strings& command);
// Whether a NAME=VALUE setting is about the user's tasks, and so is hidden from that srun.
bool describes_tasks(const std::string& setting);

// What a rank is to see in place of the values that its machine's task has in `variables`.
Strings rank_settings(const Plan& plan, const Variables& variables, Rank rank, Place place);

}  // namespace tidelock::launch::slurm
