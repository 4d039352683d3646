#include "simulator/plan.hpp"

namespace tidelock::simulator {

Plan brief_cut_plan(Random& random, std::size_t machines, std::size_t victims, Time still) {
  Plan plan = quiet_plan(machines);
  for (MachineEntry& machine : plan.job.machines) machine.slots = 1;
  Fault outage{.kind = random.pick({Fault::Kind::kCut, Fault::Kind::kCutIn, Fault::Kind::kPause}),
               .at = random.chance(0.2) ? random.between(5ms, 50ms) : random.between(1s, 2s),
               .duration = random.between(200ms, 1s),
               .machines = plan.nobody().set(random.below(machines)),
               .others = plan.nobody()};
  while (outage.machines.count() < victims) outage.machines.set(random.below(machines));
  if (still > 0s) {
    outage.kind = Fault::Kind::kPause;
    outage.duration += still;
    outage.still_clock = true;
    plan.finish = outage.end() + 10s;
  }
  const Fault crash{.kind = Fault::Kind::kKill,
                    .at = outage.end() + random.between(0s, 200ms) - 100ms,
                    .machines = ~outage.machines,
                    .others = plan.nobody()};
  plan.faults = {outage, crash};
  if (victims == 1) return plan;
  plan.faults.push_back({.kind = Fault::Kind::kLinkCut,
                         .at = outage.at,
                         .duration = outage.duration + 1s,
                         .machines = plan.nobody().set(outage.machines.find_first()),
                         .others = crash.machines});
  if (victims == 2) return plan;
  plan.faults.push_back(
      {.kind = Fault::Kind::kKill,
       .at = outage.end() + random.between(0s, 200ms),
       .machines = plan.nobody().set(outage.machines.find_next(outage.machines.find_first())),
       .others = plan.nobody()});
  return plan;
}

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
