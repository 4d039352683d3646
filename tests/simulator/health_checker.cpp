#include "simulator/health_checker.hpp"

#include "simulator/simulation.hpp"

namespace tidelock::simulator {
namespace {

using enum protocol::Slowness::Cause;

constexpr Time kNamedWithin = 10s;
constexpr Time kWithdrawnWithin = 13s;
constexpr std::array kNames{"none", "stops", "quota", "other work", "bandwidth", "delay", "loss"};

}  // namespace

Plan slow_plan(Random& random, std::size_t machines, std::size_t victims) {
  Plan plan = quiet_plan(machines);
  plan.loaded = random.chance(0.5);
  plan.loss = random.pick({0.0, 0.002});
  Slowdown& slowdown = plan.slowdown.emplace();
  slowdown.cause =
      random.pick({kStops, kQuota, kOtherWork, kBandwidth, kDelay, kDelay, kLoss, kLoss});
  slowdown.delay = random.pick<Time>({100ms, 800ms});
  slowdown.ways = random.pick({Slowdown::kIn, Slowdown::kOut, Slowdown::kIn | Slowdown::kOut});
  while (slowdown.machines.size() < victims) slowdown.machines.insert(random.below(machines));
  slowdown.from = random.between(0s, 8s);
  slowdown.work_leaves = slowdown.from + kNamedWithin;
  slowdown.until = slowdown.from + 25s;
  if (slowdown.cause == kLoss && victims == 1) {  // its links repeat their frames once it is named
    for (int i = 0; i < 5; ++i) plan.origins.push_back(random.below(machines));
    plan.targets = {*slowdown.machines.begin(), static_cast<Rank>(random.below(machines))};
  }
  plan.finish = slowdown.until + kWithdrawnWithin + 1s;
  return plan;
}

void HealthChecker::start() {
  const std::optional<Slowdown>& slowdown = simulation_.plan.slowdown;
  if (!slowdown) return;
  simulation_.scheduler.trace("[{}] will be slow from {:.3f}: {}, {} s, ways {}",
                              fmt::join(slowdown->machines, " "), seconds(slowdown->from),
                              kNames[number_of(slowdown->cause)], seconds(slowdown->delay),
                              slowdown->ways);
  simulation_.scheduler.at(slowdown->from + kNamedWithin, [this] { check_all_know(true); });
  simulation_.scheduler.at(slowdown->until + kWithdrawnWithin, [this] { check_all_know(false); });
}

void HealthChecker::check_all_know(bool is_slow) {
  const Slowdown& slowdown = *simulation_.plan.slowdown;
  for (const Node& node : simulation_.nodes) {
    for (const MachineId subject : slowdown.machines) {
      require(static_cast<bool>(node.membership().health(subject).slowness) == is_slow,
              "m{} has not heard that m{} is {} ({})", node.id, subject, is_slow ? "slow" : "good",
              kNames[number_of(slowdown.cause)]);
    }
  }
}

// Healthy machines have from one to four ranks on a core, and lose up to 30% of it.
protocol::health::CoreReading HealthChecker::read_cores(MachineId machine) {
  const std::optional<Slowdown>& slowdown = simulation_.plan.slowdown;
  const Time now = simulation_.scheduler.now();
  const auto cause = slowdown && slowdown->strikes(machine, now) ? slowdown->cause : kNone;
  const bool is_starved = cause == kStops || cause == kQuota || cause == kOtherWork;
  const double available = is_starved ? 0.05 : 1 - 0.15 * (machine % 3);
  protocol::health::CoreReading reading{.kernel = machine, .cores = 1, .ranks = 1 + machine % 4};
  const bool has_work = cause == kNone || now < slowdown->work_leaves;
  reading.used = reading.running = has_work ? available : 0;
  if (has_work && cause != kStops) reading.waiting = static_cast<double>(reading.ranks) - available;
  reading.busy[0] = reading.used + (cause == kStops || cause == kQuota ? 0 : 1 - available);
  if (cause == kQuota) reading.quota = available;
  if (cause == kStops) reading.stopped = 1 - available;
  return reading;
}

// A fault may show for a period before and after it. A clock that runs fast takes the time for
// which a neighbour held its stamp for part of the round trip.
bool HealthChecker::has_excuse(MachineId subject) const {
  const Time now = simulation_.scheduler.now();
  if (const auto& link = simulation_.plan.bottleneck; link && link->serves(subject)) return true;
  Time trouble{};
  for (const Fault& fault : simulation_.plan.faults) {
    if (fault.at > now || fault.hits_ranks() || fault.is_fatal()) continue;
    if (fault.is_sickness() && !fault.machines[subject]) continue;
    trouble += std::min(fault.end(), now) - fault.at + 2s;
  }
  return trouble > 4s || simulation_.plan.clock_gains.contains(subject);
}

void HealthChecker::health_changed(MachineId observer, MachineId subject,
                                   const protocol::MachineHealth& health) {
  const protocol::Slowness& slowness = health.slowness;
  const char* cause = kNames[number_of(slowness.cause)];
  simulation_.scheduler.trace("m{} hears of m{}'s slowness: {}, {} against {}", observer, subject,
                              cause, slowness.figure, slowness.typical);
  const std::optional<Slowdown>& slowdown = simulation_.plan.slowdown;
  const Time now = simulation_.scheduler.now();
  if (!slowdown || !slowdown->machines.contains(subject)) {
    require(!slowness || has_excuse(subject), "healthy m{} was named as slow ({})", subject, cause);
  } else if (slowness) {
    require(slowness.cause == slowdown->cause, "m{} was named for {}", subject, cause);
    simulation_.statistics.note(fmt::format("{} named after, s", cause),
                                seconds(now - slowdown->from));
  } else {
    require(now >= slowdown->until, "m{} was called good while it was slow", subject);
    simulation_.statistics.note("slowness withdrawn after, s", seconds(now - slowdown->until));
  }
}

}  // namespace tidelock::simulator
