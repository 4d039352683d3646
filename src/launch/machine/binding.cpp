#include "launch/machine/binding.hpp"

#include <algorithm>

#include "base/format.hpp"

namespace tidelock::launch {
namespace {

// Whole cores while there are enough, and otherwise their hardware threads, side by side.
std::vector<Processors> units_to_share(std::size_t ranks) {
  std::vector<Processors> cores = processors_by("core");
  if (ranks <= cores.size()) return cores;
  std::vector<Processors> threads;
  for (const Processors& core : cores) {
    for (const int processor : core) threads.push_back({processor});
  }
  return threads;
}

}  // namespace

Binding::Binding(const Plan& plan, MachineId machine)
    : automatic_(plan.bind_to == "auto"), units_per_rank_(plan.units_per_rank) {
  for (Rank rank = 0; rank < plan.machine_of.size(); ++rank) {
    if (plan.share_host(plan.machine_of[rank], machine)) ranks_on_host_.push_back(rank);
  }
  if (plan.bind_to == "none") return;
  units_ = automatic_ ? units_to_share(ranks_on_host_.size()) : processors_by(plan.bind_to);
  if (units_per_rank_ > units_.size()) {
    throw UserError(formatted("each rank is to be bound to {} {}s, but this host offers {}",
                              units_per_rank_, plan.bind_to, units_.size()));
  }
}

// The kernel cannot tell a rank that polls from one that computes, and stacks them badly. So each
// rank gets an equal share, within which its threads, and other jobs' ranks, can still spread out.
Processors Binding::processors_for(Rank rank, std::size_t threads) const {
  if (units_.empty()) return {};
  const std::size_t place = std::ranges::lower_bound(ranks_on_host_, rank) - ranks_on_host_.begin();
  Processors share;
  if (!automatic_) {
    for (std::size_t i = 0; i < units_per_rank_; ++i) {
      const Processors& unit = units_[(place * units_per_rank_ + i) % units_.size()];
      share.insert(share.end(), unit.begin(), unit.end());
    }
    return share;
  }
  const std::size_t ranks = ranks_on_host_.size();
  if (ranks >= units_.size()) return units_[place * units_.size() / ranks];
  // Unequal shares would collide with another job's. So a few units that are left over go to all,
  // and if there are many, the kernel does better by itself.
  if (units_.size() % ranks > units_.size() / 8) return {};
  const std::size_t each = units_.size() / ranks;
  for (std::size_t unit = 0; unit < units_.size(); ++unit) {
    if (unit / each != place && unit / each < ranks) continue;
    share.insert(share.end(), units_[unit].begin(), units_[unit].end());
  }
  return threads <= share.size() ? share : Processors{};
}

}  // namespace tidelock::launch
