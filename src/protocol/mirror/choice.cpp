#include "protocol/mirror/choice.hpp"

#include <algorithm>

#include "base/scramble.hpp"

namespace tidelock::protocol::mirror {

void Choice::set_state(MachineId machine, MachineState state) {
  if (machine >= states_.size()) states_.resize(machine + 1, MachineState::kLive);
  states_[machine] = state;
}

void Choice::set_health(MachineId machine, const MachineHealth& health) {
  health.draining ? void(draining_.insert(machine)) : void(draining_.erase(machine));
  health.slowness ? void(slow_.insert(machine)) : void(slow_.erase(machine));
}

bool Choice::set_late(MachineId machine, bool is_late) {
  return is_late ? late_.insert(machine).second : late_.erase(machine) > 0;
}

MachineState Choice::state(MachineId machine) const {
  return machine < states_.size() ? states_[machine] : MachineState::kLive;
}

bool Choice::is_lowest_live(MachineId machine) const {
  for (MachineId lower = 0; lower < machine; ++lower) {
    if (is_usable(lower)) return false;
  }
  return is_usable(machine);
}

Choice::Machines Choice::best(std::string_view name, const Machines& present) const {
  std::uint64_t seed = 0;
  for (const char letter : name) seed = scramble(seed + static_cast<unsigned char>(letter));
  Machines chosen;
  const auto cost = [&](MachineId id) {
    const auto shares_domain = [&](MachineId other) { return domain_of(other) == domain_of(id); };
    return std::tuple(is_draining(id), std::ranges::any_of(chosen, shares_domain),
                      std::ranges::find(present, id) - present.begin(), slow_.contains(id),
                      scramble(seed + id));
  };
  while (chosen.size() < kCopies) {
    std::optional<MachineId> next;
    for (MachineId id = 0; id < directory_.machines(); ++id) {
      if (!is_usable(id) || late_.contains(id) || std::ranges::count(chosen, id) > 0) continue;
      if (!next || cost(id) < cost(*next)) next = id;
    }
    if (!next) break;
    chosen.push_back(*next);
  }
  return chosen;
}

// A silent machine counts as one that could hold a copy, but a whole domain may stay silent.
bool Choice::are_enough(const Machines& holders) const {
  const auto is_elsewhere = [&](MachineId id) { return domain_of(id) != domain_of(holders[0]); };
  if (std::ranges::any_of(holders, is_elsewhere)) return true;
  for (MachineId id = 0; id < directory_.machines(); ++id) {
    if (!directory_.has_joined(id) || is_final(state(id)) || id == holders[0]) continue;
    if (holders.size() < 2 || (is_live(id) && !is_draining(id) && is_elsewhere(id))) return false;
  }
  return true;
}

// Late holders stay while the others are too few. Nothing is committed meanwhile, so each of them
// could still take over.
Choice::Machines Choice::next_holders(const Placement& old, const Machines& ready) const {
  const Machines wanted = best(old.name, ready);
  Machines next = ready;
  std::stable_partition(next.begin(), next.end(),
                        [&](MachineId id) { return std::ranges::count(wanted, id); });
  if (next.size() > kCopies) next.resize(kCopies);
  const auto host = std::ranges::find(next, ready.front());
  if (host != next.end() && !is_draining(*host)) std::rotate(next.begin(), host, host + 1);
  if (is_draining(next.front())) {
    std::stable_partition(next.begin(), next.end(), [&](MachineId id) { return !is_draining(id); });
  }
  if (are_enough(next)) return next;
  std::ranges::copy_if(old.holders, std::back_inserter(next),
                       [&](MachineId id) { return !is_prompt(id) && !is_final(state(id)); });
  return next;
}

}  // namespace tidelock::protocol::mirror
