// Where the copies of a replicated thing should be, from what one machine knows of the others.
#pragma once

#include <set>

#include "protocol/cluster/membership.hpp"
#include "protocol/mirror/placement.hpp"

namespace tidelock::protocol::mirror {

class Choice {
 public:
  using Machines = std::vector<MachineId>;
  static constexpr std::size_t kCopies = 3;

  explicit Choice(const Directory& directory) : directory_(directory) {}

  void set_state(MachineId machine, MachineState state);
  void set_health(MachineId machine, const MachineHealth& health);
  // See Pings. Returns whether that is news.
  bool set_late(MachineId machine, bool is_late);
  MachineState state(MachineId machine) const;
  bool is_live(MachineId machine) const { return state(machine) == MachineState::kLive; }
  bool is_prompt(MachineId machine) const { return is_live(machine) && !late_.contains(machine); }
  bool is_draining(MachineId machine) const { return draining_.contains(machine); }
  bool is_lowest_live(MachineId machine) const;

  // The best prompt machines, each in another failure domain if there are enough. Those of
  // `present` are preferred, in their order.
  Machines best(std::string_view name, const Machines& present) const;
  // Whether what these hold outlives any one machine and domain, as far as the job allows.
  bool are_enough(const Machines& holders) const;
  // The holders that should follow `old`, given the prompt machines that have all commits.
  Machines next_holders(const Placement& old, const Machines& ready) const;

 private:
  const std::string& domain_of(MachineId id) const { return directory_.machine(id).domain; }
  bool is_usable(MachineId id) const { return directory_.has_joined(id) && is_live(id); }

  const Directory& directory_;
  std::vector<MachineState> states_;  // any later machine is live
  std::set<MachineId> draining_;
  std::set<MachineId> slow_;
  std::set<MachineId> late_;
};

}  // namespace tidelock::protocol::mirror
