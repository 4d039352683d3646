#include <numeric>

#include "simulator/plan.hpp"

namespace tidelock::simulator {
namespace {

using Fate = ArrivalScript::Fate;
using Kind = Fault::Kind;

Fault& add_fault(Plan& plan, Kind kind, Time at, const std::vector<MachineId>& machines = {}) {
  Fault fault{.kind = kind, .at = at, .machines = plan.nobody(), .others = plan.nobody()};
  for (const MachineId machine : machines) fault.machines.set(machine);
  return *plan.faults.insert(std::ranges::upper_bound(plan.faults, at, {}, &Fault::at), fault);
}

void add_drain(Plan& plan, Time at, MachineId machine) {
  plan.drains.push_back({at, machine});
  std::vector<Rank> ranks = Directory(plan.job).ranks_of(kFirstWorld, machine);
  if (!ranks.empty()) add_fault(plan, Kind::kRankKill, at).ranks = std::move(ranks);
}

// A new machine shares the fate of an older one, as if they stood in one rack.
void extend_faults(Random& random, Plan& plan) {
  for (Fault& fault : plan.faults) {
    while (fault.machines.size() < plan.most_machines()) {
      const bool shares =
          !fault.hits_links() && fault.machines[random.below(fault.machines.size())];
      fault.machines.push_back(shares);
      fault.others.push_back(false);
    }
  }
}

// A team of two on each machine.
Plan plan_of_teams(std::size_t machines) {
  Plan plan = quiet_plan(machines);
  plan.job.machine_of.clear();
  plan.job.teams = {.count = static_cast<std::uint32_t>(machines), .size = 2, .max_restarts = 1000};
  for (MachineId id = 0; id < machines; ++id) {
    plan.job.machines[id].slots = 2;
    plan.job.teams.machine_of.insert(plan.job.teams.machine_of.end(), 2, id);
  }
  return plan;
}

}  // namespace

Plan joins_plan(Random& random, std::size_t machines) {
  if (machines == 0) machines = random.chance(0.1) ? 9 + random.below(24) : 2 + random.below(5);
  Plan plan = worlds_plan(random, machines);
  std::vector<Time> moments{0s, plan.finish};
  for (const Fault& fault : plan.faults) {
    moments.insert(moments.end(), {fault.at, fault.at + 4s, fault.at + plan.job.expel_after});
  }
  for (const WorldScript& world : plan.worlds) moments.push_back(world.at);
  const auto draw_moment = [&] {
    const Time lead = random.between(0s, random.pick<Time>({1ms, 30ms, 30ms, 3s}));
    const Time moment = std::min(moments[random.below(moments.size())], plan.finish + 20ms);
    return std::max<Time>(moment - lead + random.pick<Time>({0s, 0s, 10ms}), 0s);
  };
  for (std::size_t left = 1 + random.below(6); left > 0; --left) {
    const bool is_rival = !plan.arrivals.empty() && random.chance(0.3);
    plan.arrivals.push_back({.at = is_rival ? plan.arrivals.back().at : draw_moment(),
                             .start_up = random.between(0s, random.pick<Time>({1ms, 50ms, 500ms})),
                             .fate = random.chance(0.85)
                                         ? Fate::kStarts
                                         : random.pick({Fate::kHangsUp, Fate::kVanishes})});
  }
  extend_faults(random, plan);
  for (WorldScript& world : plan.worlds) world.asker = random.below(plan.most_machines());
  for (std::size_t left = random.below(3); left > 0; --left) {
    add_drain(plan, draw_moment(), random.below(plan.most_machines()));
  }
  return plan;
}

Plan team_joins_plan(Random& random, std::size_t machines) {
  Plan plan = teams_plan(random, machines);
  const Time until = plan.ensemble->kills_until + 10s;
  for (std::size_t left = 1 + random.below(6); left > 0; --left) {
    const bool is_rival = !plan.arrivals.empty() && random.chance(0.3);
    plan.arrivals.push_back({.at = is_rival ? plan.arrivals.back().at : random.between(0s, until),
                             .start_up = random.between(0s, random.pick<Time>({1ms, 50ms, 2s}))});
  }
  extend_faults(random, plan);
  return plan;
}

Plan old_age_plan(Random& random, std::size_t machines, int count) {
  constexpr Time kEvery = 8s;
  Plan plan = plan_of_teams(machines);
  plan.job.teams.superseded_ranks = 8;
  std::vector<MachineId> living(machines);
  std::iota(living.begin(), living.end(), 0);
  plan.arrivals.resize(count);
  plan.finish = 6s;
  for (std::size_t turn = 0; turn < plan.arrivals.size(); ++turn, plan.finish += kEvery) {
    plan.arrivals[turn] = {.at = plan.finish, .start_up = 50ms};
    MachineId& victim = living[random.below(machines)];
    add_fault(plan, turn % 2 == 0 ? Kind::kKill : Kind::kPowerLoss, plan.finish + 2s, {victim});
    victim = static_cast<MachineId>(machines + turn);
  }
  plan.ensemble = {machines, 2, 2s, false, plan.finish, 1};
  plan.finish += 600s;
  return plan;
}

// Worlds overlap, so that the job goes on once the first has no rank left.
Plan storm_plan(Random& random, std::size_t machines, int count) {
  constexpr Time kEvery = 8s;
  Plan plan = quiet_plan(machines);
  plan.job.expel_after = 5s;
  plan.arrivals.resize(count);
  std::vector<MachineId> living(machines);
  std::iota(living.begin(), living.end(), 0);
  plan.finish = 6s;
  for (std::size_t turn = 0; turn < plan.arrivals.size(); ++turn, plan.finish += kEvery) {
    const auto newest = static_cast<MachineId>(machines + turn);
    plan.arrivals[turn] = {.at = plan.finish, .start_up = 50ms};
    plan.worlds.push_back({.at = plan.finish + 4s,
                           .asker = newest,
                           .ranks = 8,
                           .lasts = kEvery + 2s,
                           .tolerant = true});
    MachineId& victim = living[turn < machines ? turn : random.below(machines)];
    const Time at = plan.finish + 6s;
    if (turn % 3 == 2) {
      add_drain(plan, at, victim);
    } else {
      add_fault(plan, turn % 3 == 0 ? Kind::kKill : Kind::kPowerLoss, at, {victim});
    }
    victim = newest;
  }
  plan.finish += 2 * kEvery;
  return plan;
}

Plan absences_plan(Random& random, std::size_t machines) {
  if (machines == 0) machines = 3 + random.below(random.chance(0.7) ? 3 : 10);
  Plan plan = quiet_plan(machines);
  const bool is_mixed = random.chance(0.5);
  plan.saves = is_mixed ? Plan::Saves::kAmidAnyFaults : Plan::Saves::kAmidSingleSilences;
  plan.job.expel_after = is_mixed ? random.pick<Time>({7s, 30s}) : 30s;
  for (MachineEntry& machine : plan.job.machines) machine.slots = 2;
  const auto any_machine = [&] { return static_cast<MachineId>(random.below(machines)); };
  Time at = random.between(1s, 2s);
  for (std::size_t left = 1 + random.below(4); left > 0; --left) {
    const MachineId victim = any_machine();
    const Time length = random.between(3500ms, 8s);
    const Kind kind = random.pick({Kind::kPause, Kind::kPause, Kind::kCut, Kind::kCutOut});
    Fault& silence = add_fault(plan, kind, at, {victim});
    silence.duration = length;
    silence.still_clock = kind == Kind::kPause && random.chance(0.5);
    const Time near = random.pick<Time>({at + 3700ms, at + length - 500ms, at + length}) +
                      random.between(0s, random.pick<Time>({20ms, 600ms}));
    at += length + random.between(0s, random.pick<Time>({200ms, 6s})) + (is_mixed ? 0s : 1s);
    if (!is_mixed) continue;
    std::vector<MachineId> others;
    const double share = random.pick({0.0, 0.3, 1.0});
    for (MachineId other = 0; other < machines; ++other) {
      if (other != victim && random.chance(share)) others.push_back(other);
    }
    if (others.empty()) others = {any_machine()};
    const Kind second = random.pick({Kind::kKill, Kind::kKill, Kind::kCut, Kind::kReset});
    add_fault(plan, second, near, others).duration =
        second == Kind::kCut ? random.between(1s, 5s) : 0s;
    if (random.chance(0.3)) plan.arrivals.push_back({.at = near + random.between(0s, 2s) - 1s});
  }
  plan.finish = at + 3s;
  plan.worlds.push_back({.at = 100ms, .ranks = machines, .lasts = at + 2s, .tolerant = true});
  extend_faults(random, plan);
  return plan;
}

Plan team_silences_plan(Random& random, std::size_t machines) {
  if (machines == 0) machines = 5 + random.below(random.chance(0.5) ? 3 : 10);
  Plan plan = plan_of_teams(machines);
  const bool is_mixed = random.chance(0.5);
  plan.saves = is_mixed ? Plan::Saves::kAmidAnyFaults : Plan::Saves::kAmidSingleLosses;
  std::vector<MachineId> victims(machines);
  std::iota(victims.begin(), victims.end(), 0);
  const auto next_victim = [&] {
    std::swap(victims[random.below(victims.size())], victims.back());
    const MachineId victim = victims.back();
    victims.pop_back();
    return victim;
  };
  // Those of one cut hear each other, and so may keep a list between them.
  const bool is_one_cut = random.chance(0.3);
  const Time end = random.between(12s, 26s);
  Time at = random.between(2s, 3s);
  std::vector<MachineId> silent{next_victim()};
  for (std::size_t left = 1 + random.below((machines - 3) / 2); left > 0 && at < end; --left) {
    silent.push_back(next_victim());
    if (is_one_cut && left > 1) continue;
    const Kind kind = is_one_cut ? Kind::kCut : random.pick({Kind::kPause, Kind::kCut});
    Fault& silence = add_fault(plan, kind, at, std::exchange(silent, {}));
    silence.duration = is_mixed ? random.between(3500ms, 20s) : end - at;
    silence.still_clock = kind == Kind::kPause && random.chance(0.5);
    at += random.between(0s, random.pick<Time>({300ms, 4s, 6s}));
  }
  for (std::size_t left = is_mixed ? random.below(victims.size() + 1) : 0; left > 0; --left) {
    at = random.chance(0.5) ? at : random.between(2s, end);
    add_fault(plan, Kind::kKill, at, {next_victim()});
    if (random.chance(0.2)) plan.arrivals.push_back({.at = random.between(2s, end)});
  }
  plan.ensemble = {machines, 2, 8s, false, end + 4s, 1};
  plan.finish = end + timing::kTeamWait + 600s;
  extend_faults(random, plan);
  return plan;
}

Plan last_copies_plan(Random& random, std::size_t machines) {
  if (machines == 0) machines = 5 + random.below(4);
  Plan plan = plan_of_teams(machines);
  plan.saves = Plan::Saves::kAmidAnyFaults;
  const auto first = static_cast<MachineId>(random.below(machines));
  const auto after = [&](std::size_t steps) {
    return static_cast<MachineId>((first + steps) % machines);
  };
  const MachineId twin = after(machines / 2);
  const Time at = random.between(2s, 3s);
  const auto make_late = [&](MachineId machine) {
    Fault& late = add_fault(plan, Kind::kLatePath, at, {machine});
    late.duration = 24s;
    late.delay = 500ms;
  };
  switch (random.below(6)) {
    case 0:
      add_fault(plan, Kind::kCut, at, {first, twin}).duration = random.between(5500ms, 9s);
      break;
    case 1:
      add_fault(plan, random.pick({Kind::kCut, Kind::kPause}), at, {first}).duration = 8s;
      add_fault(plan, Kind::kPowerLoss, at + random.between(0s, 3s), {twin});
      break;
    case 2:
      add_fault(plan, random.pick({Kind::kCut, Kind::kPause}), at, {first}).duration = 8s;
      for (const MachineId other : {twin, after(machines - 1)})
        add_fault(plan, Kind::kKill, at + random.between(0s, 3500ms), {other});
      break;
    case 3: {
      Fault& cut = add_fault(plan, Kind::kLinkCut, at, {first});
      cut.others.set(after(1));
      cut.duration = 24s;
      add_fault(plan, Kind::kKill, at + random.between(8s, 11s), {twin});
      plan.job.expel_after = 10s;
      break;
    }
    case 4:
      make_late(first);
      add_fault(plan, Kind::kKill, at + random.between(0s, 8s), {twin});
      plan.job.expel_after = 10s;
      break;
    default:
      make_late(twin);
      add_fault(plan, Kind::kCut, at + random.between(6s, 14s), {first}).duration = 6s;
  }
  plan.ensemble = {machines, 2, 8s, false, at + 24s, 1};
  plan.finish = at + timing::kTeamWait + 600s;
  return plan;
}

Plan late_team_plan(Random& random, std::size_t machines) {
  if (machines == 0) machines = 4 + random.below(5);
  Plan plan = plan_of_teams(machines);
  plan.saves = Plan::Saves::kAmidSingleLosses;
  const auto victim = static_cast<MachineId>(random.below(machines));
  Fault& late = add_fault(plan, Kind::kLatePath, random.between(2s, 3s), {victim});
  late.duration = 50s;
  late.delay = random.between(450ms, 1s);
  plan.ensemble = {machines, 2, 40s, false, 50s, 1};
  plan.finish = timing::kTeamWait + 600s;
  return plan;
}

Plan lone_silences_plan(Random& random, std::size_t machines, int count, std::size_t crashes) {
  Plan plan = plan_of_teams(machines);
  std::vector<MachineId> living(machines);
  std::iota(living.begin(), living.end(), 0);
  const std::size_t spared = crashes == 0 ? random.below(2) : 0;
  Time at = 3s;
  for (int turn = 0; turn < count; ++turn, at += 8s) {
    for (std::size_t loss = 0; loss <= crashes; ++loss) {
      const MachineId victim = living[spared + random.below(living.size() - spared)];
      std::erase(living, victim);
      loss == 0 ? add_fault(plan, Kind::kPowerLoss, at, {victim})
                : add_fault(plan, Kind::kKill, at + random.between(0s, 3s), {victim});
      plan.arrivals.push_back({.at = at + random.between(0s, 3s), .start_up = 50ms});
    }
    while (living.size() < machines)
      living.push_back(static_cast<MachineId>(plan.most_machines() - (machines - living.size())));
  }
  for (Time from = 1s; spared != 0 && from < at; from += 1s)
    add_fault(plan, Kind::kPause, from, {0}).duration = 950ms;
  for (Fault& fault : plan.faults) {
    fault.machines.resize(plan.most_machines());
    fault.others.resize(plan.most_machines());
  }
  plan.ensemble = {machines, 2, 8s, false, at, 1};
  plan.finish = at + 600s;
  return plan;
}

Plan exodus_plan(Random& random, std::size_t machines) {
  Plan plan = quiet_plan(machines);
  plan.job.machine_of = {0};
  plan.loaded = random.chance(0.5);
  const Time longest_gap = random.pick<Time>({1ms, 20ms, 50ms, 200ms});
  Time at = random.between(0s, 2s);
  for (MachineId machine = 1; machine < machines; ++machine)
    add_drain(plan, at += random.between(0s, longest_gap), machine);
  plan.finish = at + 15s;
  return plan;
}

Plan joins_in_delay_plan(Random& random, std::size_t machines) {
  Plan plan = quiet_plan(machines);
  plan.loss = 0.01;
  Fault& burst = add_fault(plan, Kind::kDelay, random.between(0s, 8s));
  burst.duration = 2s;
  for (std::size_t left = 3 + random.below(3); left > 0; --left)
    plan.arrivals.push_back({.at = random.between(burst.at, burst.end() + 1s)});
  plan.finish = burst.end() + 10s;
  extend_faults(random, plan);
  return plan;
}

Plan sponsors_crash_plan(Random& random) {
  Plan plan = quiet_plan(3);
  plan.job.expel_after = 5s;
  plan.arrivals.assign(3, {.at = 1100ms, .sponsor = 1});
  plan.arrivals.push_back({.at = 6s, .sponsor = 0});
  add_fault(plan, Kind::kCut, 1s, {0}).duration = 1s;
  Fault& later_cut = add_fault(plan, Kind::kLinkCut, 1s, {0});
  later_cut.others.set(3, 3, true);
  later_cut.duration = 60s;
  add_fault(plan, Kind::kKill, random.between(1500ms, 2s), {1, 2});
  return plan;
}

}  // namespace tidelock::simulator
