#include "protocol/cluster/last_copies.hpp"

#include "base/invariant.hpp"

namespace tidelock::protocol::cluster {

StakeCount::StakeCount(const MachineSet& doubtful, const MachineSet& absent)
    : doubtful_(doubtful), absent_(absent) {
  invariant(doubtful.size() == absent.size(), "both sets are of the same machines");
  resize_all(doubtful.size(), stakes_.needed, stakes_.holders, stakes_.twins);
}

void StakeCount::add(std::span<const MachineId> holders) {
  for (const MachineId machine : holders) {
    if (!is_doubtful(machine)) continue;
    std::optional<MachineId> twin;
    for (const MachineId other : holders) {
      if (other == machine || other >= absent_.size() || absent_[other]) continue;
      if (!twin || doubtful_[*twin]) twin = other;
    }
    (twin ? stakes_.holders : stakes_.needed).set(machine);
    if (twin) stakes_.twins.set(*twin);
  }
}

void LastCopies::note(MachineId from, const Stakes& stakes, Time now) {
  std::erase_if(
      told_, [&](const auto& each) { return now - each.second.second >= timing::kStakesMemory; });
  std::erase_if(needed_at_,
                [&](const auto& each) { return now - each.second >= timing::kNewMajorityWait; });
  told_[from] = {stakes, now};
  for_each_machine(stakes.needed, [&](MachineId machine) { needed_at_[machine] = now; });
}

// Nothing more is said of a machine that has returned, and this one may be the last to hear it. So
// one that was needed stays so for a while.
bool LastCopies::may_be_on(MachineId machine, const MachineSet& present, Time now) const {
  const auto needed = needed_at_.find(machine);
  if (needed != needed_at_.end() && now - needed->second < timing::kNewMajorityWait) return true;
  return std::ranges::any_of(told_, [&](const auto& each) {
    const auto& [stakes, at] = each.second;
    if (now - at >= timing::kStakesMemory || machine >= stakes.holders.size() ||
        !stakes.holders[machine]) {
      return false;
    }
    MachineSet twins = stakes.twins;
    twins.resize(present.size());
    return !twins.reset(machine).is_subset_of(present);
  });
}

}  // namespace tidelock::protocol::cluster
