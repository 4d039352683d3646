#include "simulator/plan.hpp"

namespace tidelock::simulator {
namespace {

using Ending = WorldScript::Ending;
using Parent = WorldScript::Parent;

void add_slots(Plan& plan, MachineId machine, std::size_t spare) {
  plan.job.machines[machine].slots = std::ranges::count(plan.job.machine_of, machine) + spare;
}

WorldScript draw_script(Random& random, const Plan& plan, Time at) {
  return {.at = at,
          .asker = static_cast<MachineId>(random.below(plan.job.machines.size())),
          .ranks = 1 + random.below(5),
          .ending = random.pick({Ending::kFinalize, Ending::kFinalize, Ending::kExitCode,
                                 Ending::kAbort, Ending::kKill}),
          .tolerant = random.chance(0.5)};
}

Plan plan_without_ranks(Random& random, std::size_t machines) {
  if (machines == 0) machines = random.chance(0.05) ? 9 + random.below(12) : 2 + random.below(5);
  Plan plan = random.chance(0.3) ? joins_plan(random, machines) : random_plan(random, machines);
  plan.origins = plan.targets = plan.job.machine_of = {};
  plan.worlds.clear();
  plan.window_handler_at.reset();
  std::erase_if(plan.faults, std::mem_fn(&Fault::hits_ranks));
  return plan;
}

}  // namespace

Plan worlds_plan(Random& random, std::size_t machines) {
  Plan plan = random_plan(random, machines);
  for (MachineId machine = 0; machine < plan.job.machines.size(); ++machine) {
    add_slots(plan, machine, random.below(4));
  }
  std::vector<Time> moments{0s, plan.finish};
  for (const Fault& fault : plan.faults) {
    moments.insert(moments.end(), {fault.at, fault.at, fault.at + plan.job.expel_after});
    if (fault.end() != kForever) moments.push_back(fault.end());
  }
  for (const Time moment : moments) {
    // Those of one moment are rivals, and the shortest leads put a fault inside their ballot.
    const Time lead = random.between(0s, random.pick<Time>({1ms, 1ms, 30ms, 3s}));
    const Time at = std::min(moment, plan.finish + 20ms) - lead + random.pick<Time>({0s, 0s, 10ms});
    for (std::size_t left = random.below(4); left > 0; --left) {
      WorldScript script = draw_script(random, plan, at + random.between(0s, 200us));
      script.parent = random.pick({Parent::kNone, Parent::kNone, Parent::kFirst, Parent::kNewest});
      script.lasts = random.between(0s, random.pick<Time>({10ms, 1s, 6s}));
      script.meets_errors = random.chance(0.6);
      script.names_slots = plan.worlds.size() % 3 != 2;
      plan.worlds.push_back(script);
    }
  }
  return plan;
}

Plan attempts_plan(Random& random, std::size_t machines) {
  Plan plan = plan_without_ranks(random, machines);
  std::uint32_t slots = 0;
  for (MachineEntry& machine : plan.job.machines) slots += machine.slots = 1 + random.below(3);
  const std::uint32_t ranks = 1 + random.below(std::min(slots, 5U));
  const Time longest = random.pick<Time>({1s, 4s, 10s});
  const std::size_t members = slots / ranks * (1 + 2 * plan.finish / longest);
  plan.ensemble = {members, ranks, longest, random.chance(0.5)};
  plan.finish += 600s + static_cast<int>(members) * longest;  // by when it must be over
  return plan;
}

Plan teams_plan(Random& random, std::size_t machines) {
  Plan plan = plan_without_ranks(random, machines);
  std::vector<MachineId> slots;
  for (MachineId id = 0; MachineEntry & machine : plan.job.machines)
    slots.insert(slots.end(), machine.slots = 1 + random.below(4), id++);
  const auto size = static_cast<Rank>(1 + random.below(std::min<std::size_t>(slots.size(), 4)));
  const auto count = static_cast<std::uint32_t>(1 + random.below(slots.size() / size));
  slots.resize(std::size_t{count} * size);
  plan.job.teams = {count, size, static_cast<std::uint32_t>(2 + random.below(6)), slots};
  plan.job.teams.superseded_ranks = count % 3 == 0 ? 8 : 0;
  plan.ensemble = {count, size, random.pick<Time>({1s, 4s, 10s}), false, plan.finish};
  plan.finish += timing::kTeamWait + 600s;  // by when it must be over
  return plan;
}

Plan series_plan(Random& random, std::size_t machines, int count) {
  Plan plan = quiet_plan(machines);
  for (int spare = 0; spare < 4; ++spare) add_slots(plan, random.below(machines), 2);
  plan.finish = 1s;
  for (int made = 0; made < count; ++made) {
    plan.worlds.push_back(draw_script(random, plan, plan.finish));
    plan.finish += machines <= 32 ? 200ms : 5s;
  }
  plan.finish += 2s;
  return plan;
}

Plan rush_plan(Random& random, std::size_t machines, int count) {
  Plan plan = quiet_plan(machines);
  const bool is_scattered = random.chance(0.5);
  for (MachineEntry& machine : plan.job.machines) machine.slots = 1;
  for (int made = 0; made < count; ++made) {
    ++plan.job.machines[is_scattered ? random.below(machines) : machines - 1].slots;
    plan.worlds.push_back({.at = 2s + random.between(0s, 10ms),
                           .asker = static_cast<MachineId>(random.below(machines)),
                           .lasts = 8s,
                           .tolerant = true,
                           .names_slots = false});
  }
  plan.finish = 12s;
  return plan;
}

}  // namespace tidelock::simulator
