#include "simulator/plan.hpp"

namespace tidelock::simulator {

void add_mirror_users(Plan& plan, bool amid_single_losses) {
  plan.mirrors = amid_single_losses ? Plan::Saves::kAmidSingleLosses : Plan::Saves::kAmidAnyFaults;
  if (amid_single_losses || plan.ensemble) return;
  const auto machines = static_cast<MachineId>(plan.job.machines.size());
  for (MachineId machine = 0; machine < std::min(machines, 8U); ++machine) {
    ++plan.job.machines[machine].slots;
    plan.worlds.push_back({.asker = machine,
                           .lasts = std::max<Time>(plan.finish, 0s),
                           .tolerant = true,
                           .names_slots = false});
  }
}

}  // namespace tidelock::simulator
