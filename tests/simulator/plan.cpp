// What each fault does, and how plans are drawn.
#include "simulator/plan.hpp"

#include <cmath>

#include "protocol/cluster/overlay.hpp"
#include "wire/record.hpp"

namespace tidelock::simulator {

using Kind = Fault::Kind;

Time Fault::end() const {
  if (is_fatal() || kind == Kind::kRankKill) return kForever;
  return kind == Kind::kClockJump || kind == Kind::kReset ? at : at + duration;
}

bool Fault::is_mild() const { return kind == Kind::kSuspend || end() - at <= 2s; }

bool Fault::blocks(MachineId from, MachineId to, bool is_stream) const {
  if (hits_links()) {
    return (is_stream || kind == Kind::kLinkCut) &&
           ((machines[from] && others[to]) || (!one_way && machines[to] && others[from]));
  }
  return is_cut() && machines[from] != machines[to] &&
         (kind == Kind::kCut || machines[kind == Kind::kCutIn ? to : from]);
}

bool Fault::hides(MachineId subject, MachineId observer) const {
  if (is_cut()) return machines[subject] != machines[observer];
  return (is_fatal() || kind == Kind::kPause) && machines[subject];
}

std::string Fault::describe() const {
  constexpr std::array kNames{"rank kill",   "rank pause", "rank hang",  "kill",     "power loss",
                              "pause",       "suspension", "clock jump", "cut",      "inward cut",
                              "outward cut", "link cut",   "stream cut", "reset",    "loss",
                              "delay",       "late path",  "lossy path", "thin path"};
  const auto list = [](const MachineSet& set) {
    std::vector<MachineId> members;
    for_each_machine(set, [&](MachineId machine) { members.push_back(machine); });
    return fmt::format("{}", fmt::join(members, " "));
  };
  if (is_sickness()) {
    return fmt::format("{} for {:.3f} s: machines [{}], {:.3f} s, loss {}, {} bytes a second",
                       kNames[static_cast<int>(kind)], seconds(duration), list(machines),
                       seconds(delay), loss, bytes_a_second);
  }
  return fmt::format("{}{}{} for {:.3f} s: machines [{}] others [{}] ranks [{}]",
                     one_way ? "one-way " : "", kNames[static_cast<int>(kind)],
                     still_clock ? " with a still clock" : "", seconds(duration), list(machines),
                     list(others), fmt::join(ranks, " "));
}

Rank Plan::draw_target(Random& random, Rank origin) const {
  if (bottleneck && bottleneck->receiver)
    return bottleneck->senders.contains(origin) ? *bottleneck->receiver : targets[0];
  if (grid_width == 0) return targets[random.below(targets.size())];
  const Rank ranks = job.machine_of.size();
  return (origin + random.pick<Rank>({1, ranks - 1, grid_width, ranks - grid_width})) % ranks;
}

Time Plan::soonest(Time limit) const {
  double most = 0;
  for (const auto& [machine, gain] : clock_gains) most = std::max(most, gain);
  return duration_cast<Time>(limit / (1 + most));
}

namespace {

// Large jobs need this long to warm their links.
Time earliest_fault(const Plan& plan) { return plan.job.machines.size() > 64 ? 6s : 0s; }

MachineId any_machine(Random& random, const Plan& plan) {
  // Faults matter most where the locks are.
  const std::vector<Rank>& ranks = random.chance(0.7) ? plan.origins : plan.targets;
  if (ranks.empty() || random.chance(0.3)) return random.below(plan.job.machines.size());
  return plan.job.machine_of[ranks[random.below(ranks.size())]];
}

MachineSet scattered(Random& random, const Plan& plan, std::size_t count) {
  MachineSet set = plan.nobody();
  while (set.count() < count) set.set(any_machine(random, plan));
  return set;
}

// All the neighbours of one machine, then theirs, and so on. That machine itself is spared if
// `spare_centre`, and otherwise has nobody left to watch it.
MachineSet neighbourhood(Random& random, const Plan& plan, std::size_t count, bool spare_centre) {
  const std::size_t machines = plan.job.machines.size();
  std::vector<MachineId> found{any_machine(random, plan)};
  for (std::size_t next = 0; found.size() <= count; ++next) {
    const protocol::cluster::Detector detector(machines, found[next], 0s);
    const protocol::cluster::Overlay overlay(machines, found[next], detector, 0s);
    for (const MachineId machine : overlay.neighbours()) {
      if (std::ranges::count(found, machine) == 0) found.push_back(machine);
    }
  }
  MachineSet set = plan.nobody();
  for (std::size_t i = 0; i < count; ++i) set.set(found[i + (spare_centre ? 1 : 0)]);
  return set;
}

MachineSet random_victims(Random& random, const Plan& plan) {
  const std::size_t machines = plan.job.machines.size();
  const std::size_t most = machines <= 9 ? machines - 1 : machines / 2;
  const std::size_t count = random.chance(0.55) ? 1 : 1 + random.below(most);
  return random.chance(0.5) ? scattered(random, plan, count)
                            : neighbourhood(random, plan, count, random.chance(0.5));
}

Time random_duration(Random& random, const Plan& plan) {
  const Time expel_after = plan.job.expel_after;
  const auto [low, high] = random.pick<std::pair<Time, Time>>({{100ms, 2s},
                                                               {2s, 2s},
                                                               {2s, 5s},
                                                               {3400ms, 4200ms},
                                                               {5s, 14s},
                                                               {expel_after - 1s, expel_after + 2s},
                                                               {expel_after, expel_after + 12s}});
  return random.chance(0.02) ? random.between(20s, 60s) : random.between(low, high);
}

Fault random_fault(Random& random, const Plan& plan, Time at) {
  Fault fault{.kind = static_cast<Kind>(random.below(static_cast<int>(Kind::kDelay) + 1)),
              .at = at,
              .duration = random_duration(random, plan),
              .machines = plan.nobody(),
              .others = plan.nobody()};
  if (fault.hits_ranks()) {
    do {
      const std::vector<Rank>& ranks = random.chance(0.8) ? plan.origins : plan.targets;
      fault.ranks.push_back(ranks[random.below(ranks.size())]);
    } while (random.chance(0.5));
  } else if (fault.hits_links()) {
    fault.machines = scattered(random, plan, 1);
    while (fault.others.none()) fault.others = scattered(random, plan, 1) - fault.machines;
    if (fault.kind == Kind::kStreamCut && random.chance(0.2)) fault.others = ~fault.machines;
    fault.one_way = random.chance(0.3);
    fault.duration += random.pick<Time>({0s, 10s});
  } else if (fault.kind == Kind::kSuspend) {
    fault.machines.set();
  } else if (!fault.is_weather()) {
    fault.machines = random_victims(random, plan);
  }
  fault.still_clock = fault.stops() && random.chance(0.4);
  return fault;
}

std::size_t random_size(Random& random) {
  if (random.chance(0.0004)) return random.pick<std::size_t>({256, 500, 1000});
  if (random.chance(0.008)) return 41 + random.below(90);
  if (random.chance(0.1)) return 9 + random.below(32);
  return random.chance(0.05) ? 2 : 3 + random.below(6);
}

void add_locks(Random& random, Plan& plan) {
  const std::size_t ranks = plan.job.machine_of.size();
  for (int i = 0; i < 10; ++i) plan.origins.push_back(random.below(ranks));
  for (std::size_t i = 1 + random.below(3); i > 0; --i) plan.targets.push_back(random.below(ranks));
}

void make_network_poor(Plan& plan) {
  plan.loss = 0.01;
  plan.loaded = true;
  plan.cold_links = plan.job.machines.size() > 256;
}

// No clock runs slow, so every bound on waiting still holds.
double gain_for(double lag) { return lag / (1 - lag); }

}  // namespace

Plan quiet_plan(std::size_t machines) {
  Plan plan;
  for (MachineId machine = 0; machine < machines; ++machine) {
    plan.job.machines.push_back({fmt::format("m{}", machine)});
    plan.job.machine_of.push_back(machine);
  }
  plan.finish = 10s;
  return plan;
}

Plan random_plan(Random& random, std::size_t machines) {
  if (machines == 0) machines = random_size(random);
  Plan plan = quiet_plan(machines);
  plan.job.machine_of.resize(machines - random.below(2));  // the last may have no ranks
  for (std::size_t i = random.below(8); i > 0; --i) {
    plan.job.machine_of.push_back(random.below(machines));
  }
  plan.job.expel_after = random.pick<Time>({5s, 5s, 5s, 8s, 12s, 30s});
  plan.job.hold_limit = random.pick<Time>({600s, 4s, 7s});
  if (random.chance(0.12)) {
    plan.program = random.chance(0.7) ? Plan::Program::kFatalErrors : Plan::Program::kWithoutMpi;
  }
  add_locks(random, plan);
  if (random.chance(0.5)) make_network_poor(plan);

  Time at = earliest_fault(plan) + random.between(0s, 1500ms);
  Time calm = at;
  for (int left = random.pick({1, 1, 2, 2, 3, 4, 6}); left > 0; --left) {
    const Fault& fault = plan.faults.emplace_back(random_fault(random, plan, at));
    const Time over = at + (fault.end() == kForever ? plan.job.expel_after : fault.end() - at);
    calm = std::max(calm, over);
    // The next strikes together with this one, during the recovery from it, or afterwards.
    at = random.pick<Time>({at, at + 3600ms, at + plan.job.expel_after, over, over + 6s}) +
         random.between(0s, random.pick<Time>({5ms, 400ms, 2s}));
  }
  plan.finish =
      random.chance(0.25) ? plan.faults.back().at + random.between(-20ms, 20ms) : calm + 7s;
  if (random.chance(0.15)) {
    plan.window_handler_at = random.chance(0.5) ? kForever : random.between(0s, calm);
  }
  return plan;
}

Plan pause_plan(Random& random, std::size_t machines, int trials, Time length) {
  Plan plan = quiet_plan(machines);
  add_locks(random, plan);
  make_network_poor(plan);
  plan.longest_rest = 20ms;
  plan.finish = earliest_fault(plan) + 1s;
  for (int trial = 0; trial < trials; ++trial) {
    Fault fault{.kind = random.pick({Kind::kRankPause, Kind::kPause, Kind::kPause, Kind::kCut,
                                     Kind::kCutIn, Kind::kCutOut, Kind::kLinkCut}),
                .at = plan.finish + random.between(0s, 400ms),
                .duration = length,
                .machines = random_victims(random, plan),
                .others = plan.nobody()};
    fault.still_clock = fault.stops() && trial % 2 == 1;
    if (fault.kind == Kind::kRankPause) fault.ranks = {plan.origins[trial % plan.origins.size()]};
    if (fault.kind == Kind::kLinkCut) {  // the whole network
      fault.machines.set();
      fault.others.set();
    }
    plan.finish = fault.end() + 2500ms;
    plan.faults.push_back(std::move(fault));
  }
  return plan;
}

Plan flapping_plan(Random& random, std::size_t machines, int trials, Time gap) {
  Plan plan = quiet_plan(machines);
  plan.origins = plan.targets = plan.job.machine_of;
  plan.loaded = true;
  plan.longest_rest = 20ms;
  plan.finish = random.between(1s, 2s);
  for (int trial = 0; trial < trials; ++trial) {
    plan.faults.push_back({.kind = Kind::kCut,
                           .at = plan.finish,
                           .duration = 2s,
                           .machines = plan.nobody().set(1),
                           .others = plan.nobody()});
    plan.finish += 2s + gap + random.between(0s, 20ms);
  }
  return plan;
}

Plan deaths_plan(Random& random, std::size_t machines, std::size_t victims) {
  Plan plan = quiet_plan(machines);
  plan.job.machine_of.clear();
  for (Rank rank = 0; rank < 4 * machines; ++rank) {
    plan.job.machine_of.push_back(rank / 4);
    plan.origins.push_back(rank);
  }
  plan.grid_width = static_cast<Rank>(std::sqrt(plan.origins.size()));
  plan.longest_rest = 200ms;
  make_network_poor(plan);
  Time at = earliest_fault(plan);
  for_each_machine(scattered(random, plan, victims), [&](MachineId machine) {
    at += random.between(5s, 6s);
    plan.faults.push_back({.kind = Kind::kPowerLoss,
                           .at = at,
                           .machines = plan.nobody().set(machine),
                           .others = plan.nobody()});
  });
  plan.finish = at + plan.job.expel_after + 7s;
  return plan;
}

Plan outage_plan(Random& random, std::size_t machines, std::size_t victims, Kind kind,
                 Time length) {
  Plan plan = quiet_plan(machines);
  add_locks(random, plan);
  plan.job.expel_after = 10s;
  if (kind != Kind::kKill) make_network_poor(plan);
  const Fault& fault = plan.faults.emplace_back(
      Fault{.kind = kind,
            .at = earliest_fault(plan) + random.between(1s, 2s),
            .duration = length,
            .machines = neighbourhood(random, plan, victims, random.chance(0.5)),
            .others = plan.nobody()});
  plan.finish = fault.at + (kind == Kind::kPowerLoss ? 18s : length + 3s);
  return plan;
}

Plan crowd_plan(std::size_t machines, Time longest_queue, Time length) {
  Plan plan = quiet_plan(machines);
  plan.job.machine_of.clear();
  // So many targets that the locks are not the limit.
  for (Rank rank = 0; rank < 8 * (machines - 1); ++rank) {
    (rank % 2 == 0 ? plan.origins : plan.targets).push_back(rank);
    plan.job.machine_of.push_back(rank % 2 == 0 ? 1 + rank / 8 : 0);
  }
  plan.longest_rest = 0s;
  plan.one_core = true;
  plan.waits_are_bounded = false;
  plan.bandwidth = {.per_packet = 110us, .per_byte = 10ns, .longest_queue = longest_queue};
  plan.cold_links = machines > 256;
  plan.finish = length;
  return plan;
}

Plan relay_plan(Random& random, std::size_t machines) {
  Plan plan = crowd_plan(machines, 1s, 0s);
  plan.waits_are_bounded = true;
  plan.one_core = random.chance(0.5);
  plan.job.expel_after = 5s;
  Time at = 1s;
  for (int left = random.pick({1, 1, 2}); left > 0; --left, at += random.between(0s, 2s)) {
    Fault& fault = plan.faults.emplace_back(random_fault(random, plan, at));
    fault.duration = std::min<Time>(fault.duration, 5s);
    plan.finish = std::max(plan.finish, at + fault.duration + 1s);
  }
  return plan;
}

Plan pair_plan(Random& random, std::size_t machines, Time length) {
  Plan plan = quiet_plan(machines);
  add_locks(random, plan);
  make_network_poor(plan);
  MachineId near = plan.origins[0] = (plan.targets[0] + 1 + random.below(machines - 1)) % machines;
  MachineId far = plan.targets[0];
  if (random.chance(0.5)) std::swap(near, far);
  const Fault& fault =
      plan.faults.emplace_back(Fault{.kind = random.pick({Kind::kLinkCut, Kind::kStreamCut}),
                                     .at = earliest_fault(plan) + random.between(1s, 2s),
                                     .duration = length,
                                     .machines = plan.nobody().set(near),
                                     .others = plan.nobody().set(far),
                                     .one_way = random.chance(0.8)});
  plan.finish = fault.end() + 3s;
  return plan;
}

static Fault& add_fault(Plan& plan, Kind kind, Time at, Time duration = 0s) {
  return plan.faults.emplace_back(Fault{.kind = kind,
                                        .at = at,
                                        .duration = duration,
                                        .machines = plan.nobody(),
                                        .others = plan.nobody()});
}

Plan unheard_end_plan(Random& random, std::size_t machines) {
  Plan plan = quiet_plan(machines);
  plan.program = Plan::Program::kFatalErrors;
  plan.job.expel_after = 5s;
  plan.finish = random.between(2s, 3s);
  const auto last = static_cast<Rank>(random.below(machines));
  // Another rank comes late, so that the last one is paused inside MPI_Finalize.
  add_fault(plan, Kind::kRankPause, plan.finish - 200ms, 600ms).ranks = {
      static_cast<Rank>((last + 1) % machines)};
  add_fault(plan, Kind::kRankPause, plan.finish + 200ms, 3400ms).ranks = {last};
  const Kind cut = random.pick({Kind::kCut, Kind::kCutOut});
  add_fault(plan, cut, plan.finish + 1900ms, 30s).machines.set(last);
  return plan;
}

Plan unheard_death_plan(Random& random, std::size_t machines) {
  Plan plan = quiet_plan(machines);
  const auto dead = static_cast<Rank>(random.below(machines));
  plan.origins = {dead};
  plan.targets = {static_cast<Rank>((dead + 1) % machines)};
  plan.longest_rest = 0s;
  plan.job.expel_after = 10s;
  const Time at = random.between(1s, 2s);
  add_fault(plan, Kind::kCutIn, at, 200ms).machines.set(dead);
  add_fault(plan, Kind::kRankKill, at + 1ms).ranks = {dead};
  add_fault(plan, Kind::kPowerLoss, at + 100ms).machines.set(dead);
  // The news is checked after each fault, so this has it checked again after the expulsion.
  add_fault(plan, Kind::kReset, at + 16s).machines.set(plan.targets[0]);
  plan.finish = at + 24s;
  return plan;
}

Plan jump_plan(Random& random, std::size_t machines, Time jump) {
  Plan plan = outage_plan(random, machines, 1, Kind::kCutOut, random.between(3800ms, 4700ms));
  Fault fault = plan.faults[0];
  fault.kind = Kind::kClockJump;
  fault.at += random.between(3300ms, 4200ms);
  fault.duration = jump;
  plan.faults.push_back(std::move(fault));
  return plan;
}

Plan rate_plan(Random& random, std::size_t machines, Time jump, double lag) {
  Plan plan = jump_plan(random, machines, jump);
  Fault& cut = plan.faults[0];
  plan.clock_gains[cut.machines.find_first()] = gain_for(lag);
  const auto sooner = [&](Time time) { return duration_cast<Time>(time * (1 - lag)); };
  cut.duration = sooner(cut.duration);
  plan.faults[1].at = cut.at + sooner(plan.faults[1].at - cut.at);
  return plan;
}

Plan still_plan(Random& random, std::size_t machines, Time length) {
  Plan plan = quiet_plan(machines);
  add_locks(random, plan);
  plan.targets.resize(1);
  plan.longest_rest = 20ms;
  const MachineId target = plan.targets[0];
  const MachineId origin = plan.origins[0] = (target + 1 + random.below(machines - 1)) % machines;
  const Time at = random.between(1s, 2s);
  plan.faults = {{.kind = Kind::kLinkCut,
                  .at = at - random.between(0s, 50ms),
                  .duration = length + random.between(100ms, 300ms),
                  .machines = plan.nobody().set(origin),
                  .others = plan.nobody().set(target),
                  .one_way = true},
                 {.kind = Kind::kPause,
                  .at = at,
                  .duration = length,
                  .machines = plan.nobody().set(target),
                  .others = plan.nobody(),
                  .still_clock = true}};
  plan.gag = {{origin, target}, at, at + length + 1s};
  plan.finish = at + length + 3s;
  return plan;
}

Plan two_still_plan(Random& random, std::size_t machines, Time length) {
  Plan plan = still_plan(random, machines, length);
  const MachineId origin = plan.origins[0];
  MachineId third = 0;
  while (third == origin || third == plan.targets[0]) ++third;
  plan.origins = {origin, third};
  plan.faults[1].machines.set(third);
  plan.faults.push_back({.kind = Kind::kLinkCut,
                         .at = plan.faults[1].at,
                         .duration = length + 1s,
                         .machines = plan.nobody().set(origin),
                         .others = plan.nobody().set(third)});
  return plan;
}

Plan sickness_plan(Random& random, std::size_t machines, Kind kind, Time length) {
  Plan plan = quiet_plan(machines);
  add_locks(random, plan);
  plan.job.expel_after = random.pick<Time>({5s, 5s, 12s});
  plan.longest_rest = 500ms;
  plan.loaded = true;
  Fault fault{.kind = kind,
              .at = earliest_fault(plan) + random.between(1s, 2s),
              .duration = length,
              .machines = scattered(random, plan, 1),
              .others = plan.nobody()};
  if (kind == Kind::kLatePath) {
    fault.delay = random.between(430ms, random.pick<Time>({500ms, 1s, 2s}));
  } else if (kind == Kind::kLossyPath) {
    fault.loss = random.pick({0.5, 0.6, 0.7, 0.8, 0.9});
  } else {
    fault.delay = random.between(1s, 3s);
    fault.bytes_a_second = random.pick({500, 1000, 2000});
  }
  plan.finish = fault.end() + 7s;
  plan.faults.push_back(std::move(fault));
  return plan;
}

// Each of the first `origins` ranks after rank 0 locks it again and again.
static Plan queue_plan(std::size_t machines, Rank origins) {
  Plan plan = quiet_plan(machines);
  for (Rank rank = 1; rank <= origins; ++rank) plan.origins.push_back(rank);
  plan.targets = {0};
  plan.longest_rest = 20ms;
  return plan;
}

Plan full_link_plan(Random& random, std::size_t machines, bool loses_power) {
  Plan plan = queue_plan(machines, machines - 1);
  plan.job.expel_after = 5s;
  plan.waits_are_bounded = false;
  plan.finish = 25s;
  Plan::Bottleneck& link = plan.bottleneck.emplace(Plan::Bottleneck{
      .bytes_a_second = random.pick({64'000, 250'000}),
      .longest_queue = random.pick<Time>({50ms, 1s, 2s, 3s}),
      .senders = {plan.origins.begin(), plan.origins.end() - 1},
  });
  if (!loses_power && random.chance(0.3)) {
    link.way = Slowdown::kOut;
    link.senders = {0};
    plan.targets = plan.job.machine_of;
    plan.origins.push_back(0);
  }
  const auto bytes = static_cast<std::size_t>(20 * link.bytes_a_second);
  link.messages = static_cast<int>(1 + bytes / link.senders.size() / wire::kMaxBodyBytes);
  if (loses_power) add_fault(plan, Kind::kPowerLoss, random.between(5s, 10s)).machines.set(1);
  return plan;
}

Plan shared_link_plan(Random& random, std::size_t machines) {
  Plan plan = full_link_plan(random, machines, false);
  Plan::Bottleneck& link = *plan.bottleneck;
  const auto last = static_cast<Rank>(machines - 1);
  link.sharers = {1};
  link.way = Slowdown::kOut;
  link.messages *= static_cast<int>(link.senders.size());
  link.senders = {0};
  link.receiver = last;
  plan.origins = {0, 1};
  plan.targets = {2, last};
  return plan;
}

Plan in_a_row_plan(std::size_t machines, std::size_t victims, Time gap) {
  Plan plan = queue_plan(machines, machines - 1);
  for (MachineId victim = 1; victim <= victims; ++victim)
    add_fault(plan, Kind::kPowerLoss, 3s + (victim - 1) * gap).machines.set(victim);
  plan.finish = 10s + (victims - 1) * gap;
  return plan;
}

Plan silent_start_plan(std::size_t machines) {
  Plan plan = queue_plan(machines, 1);
  add_fault(plan, Kind::kCut, 0s, 15s).machines.set(0);
  plan.finish = 18s;
  return plan;
}

Plan overload_plan(std::size_t machines, Time stall) {
  Plan plan = queue_plan(machines, 1);
  for (plan.finish = 1s; plan.finish < 2 * plan.job.expel_after; plan.finish += stall + 50ms)
    add_fault(plan, Kind::kPause, plan.finish, stall).machines.set(1);
  return plan;
}

Plan stops_plan(Random& random, std::size_t machines, Time stop) {
  Plan plan = queue_plan(machines, machines - 1);
  plan.longest_rest = 25s;  // an idle link needs several ticks to show that it has recovered
  plan.job.expel_after = 5s;
  plan.waits_are_bounded = false;
  plan.network_speed = 20;  // so that a whole run of trials fits between two stops
  const Time awake = random.between(10ms, 50ms);
  for (plan.finish = 1s; plan.finish < 30s; plan.finish += stop + awake)
    add_fault(plan, Kind::kPause, plan.finish, stop).machines.set(0);
  return plan;
}

void vary_clocks(Random& random, Plan& plan, double lag) {
  for (MachineId machine = 0; machine < plan.job.machines.size(); ++machine) {
    plan.clock_gains[machine] = gain_for(lag) * random.pick({0.0, 0.0, 0.2, 0.6, 1.0});
  }
}

}  // namespace tidelock::simulator
