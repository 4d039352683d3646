#include "launch/machine/binding.hpp"

#include <algorithm>

#include "base/format.hpp"
#include "engine/workers/rounds.hpp"

namespace tidelock::launch {

// The planned slots share the host. An extra one gets what it would have on a full host.
Binding::Binding(const Plan& plan, MachineId machine)
    : automatic_(plan.bind_to == "auto"), units_per_rank_(plan.units_per_rank) {
  std::size_t planned = 0;
  Share full;
  for (MachineId id = 0; id < plan.hosts.size(); ++id) {
    if (id == machine) full.place = full.among;
    if (plan.share_host(id, machine)) full.among += plan.hosts[id].slots;
  }
  std::vector<std::uint32_t> listed(plan.hosts.size());
  const auto list_slot = [&](MachineId id) {
    ++listed[id];
    if (id == machine) shares_.push_back({planned});
    if (plan.share_host(id, machine)) ++planned;
  };
  std::ranges::for_each(plan.machine_of, list_slot);
  for (MachineId id = 0; id < plan.hosts.size(); ++id) {
    while (listed[id] < plan.hosts[id].planned_slots()) list_slot(id);
  }
  for (Share& share : shares_) share.among = planned;
  while (shares_.size() < plan.hosts[machine].slots) {
    shares_.push_back({full.place + shares_.size(), full.among});
  }

  // The stand-ins that the job started with have shared out the cores.
  const bool comes_late = automatic_ && plan.hosts[machine].is_added() && plan.on_loopback();
  if (plan.bind_to == "none" || comes_late) return;
  units_ = processors_by(automatic_ ? "core" : plan.bind_to);
  for (const Processors& unit : units_) {
    for (const int processor : unit) threads_.push_back({processor});
  }
  if (automatic_ && plan.has_teams() && !plan.on_loopback()) pools_ = processors_by("numa");
  if (units_per_rank_ > units_.size()) {
    throw UserError(formatted("each rank is to be bound to {} {}s, but this host offers {}",
                              units_per_rank_, plan.bind_to, units_.size()));
  }
}

// The kernel cannot tell a rank that polls from one that computes, and stacks them badly. So each
// rank gets an equal share, within which its threads, and other jobs' ranks, can still spread out.
Processors Binding::processors_for(SlotId slot, std::size_t threads) const {
  if (units_.empty()) return {};
  const auto [place, ranks] = shares_.at(number_of(slot));
  // Whole cores while there are enough, and otherwise their hardware threads.
  const std::vector<Processors>& units = automatic_ && ranks > units_.size() ? threads_ : units_;
  Processors share;
  if (!automatic_) {
    for (std::size_t i = 0; i < units_per_rank_; ++i) {
      const Processors& unit = units[(place * units_per_rank_ + i) % units.size()];
      share.insert(share.end(), unit.begin(), unit.end());
    }
    return share;
  }
  if (ranks >= units.size()) return units[place * units.size() / ranks];
  // Unequal shares would collide with another job's. So a few units that are left over go to all,
  // and if there are many, the kernel does better by itself.
  if (units.size() % ranks > units.size() / 8) return {};
  const std::size_t each = units.size() / ranks;
  for (std::size_t unit = 0; unit < units.size(); ++unit) {
    if (unit / each != place && unit / each < ranks) continue;
    share.insert(share.end(), units[unit].begin(), units[unit].end());
  }
  return threads <= share.size() ? share : Processors{};
}

// A team goes at the pace of its slowest core, unless the kernel can move ranks away from that.
// Cores that run in rounds keep theirs. See journal/full-calm.md.
Processors Binding::pool_for(SlotId slot) const {
  const std::size_t ranks = pools_.empty() ? 0 : shares_.at(number_of(slot)).among;
  if (ranks <= threads_.size() || ranks >= engine::Rounds::kLeastRanks * threads_.size()) return {};
  const int own = processors_for(slot, 0).front();
  const auto pool =
      std::ranges::find_if(pools_, [&](const auto& each) { return std::ranges::count(each, own); });
  return pool != pools_.end() ? *pool : Processors{};
}

}  // namespace tidelock::launch
