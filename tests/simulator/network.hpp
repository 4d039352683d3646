// How long a packet takes, and whether it arrives.
#pragma once

#include <bit>
#include <unordered_map>

#include "simulator/plan.hpp"

namespace tidelock::simulator {

class Network {
 public:
  Network(const Plan& plan, const Scheduler& scheduler, Random& random)
      : plan_(plan), scheduler_(scheduler), random_(random) {}

  void begin(const Fault& fault) { faults_.push_back(&fault); }
  void end(const Fault& fault) { std::erase(faults_, &fault); }

  // Nothing if the packet is lost.
  std::optional<Time> transit(MachineId from, MachineId to, bool is_stream, std::size_t bytes = 0) {
    if (!is_stream && plan_.gag.stops(from, to, scheduler_.now())) return std::nullopt;
    const std::optional<Time> leaving = pass_through(from, bytes);
    if (!leaving) return std::nullopt;
    Time delay = *leaving + random_.between(400us, 900us) / plan_.network_speed + lateness();
    for (const Fault* fault : faults_) {
      if (fault->blocks(from, to, is_stream)) return std::nullopt;
      if (fault->kind == Fault::Kind::kLoss && random_.chance(0.2)) return std::nullopt;
      if (fault->kind == Fault::Kind::kDelay) delay += random_.between(0s, 400ms);
      if (!fault->is_sickness() || fault->machines[from] == fault->machines[to]) continue;
      const std::optional<Time> more = pass_sick_path(*fault, from, bytes);
      if (!more) return std::nullopt;
      delay += *more;
    }
    for (const auto& [machine, way] : {std::pair(from, Slowdown::kOut), {to, Slowdown::kIn}}) {
      const std::optional<Time> more =
          pass_slow_link(machine, machine == to ? from : to, way, bytes);
      if (!more) return std::nullopt;
      delay += *more;
    }
    if (random_.chance(plan_.loss)) return std::nullopt;
    const std::optional<Time> arriving = pass_through(to, bytes);
    if (!arriving) return std::nullopt;
    return delay + *arriving + (plan_.cold_links ? warm_up(from, to) : 0s);
  }

  // What a busy core adds.
  Time lateness() {
    return plan_.loaded && random_.chance(0.01) ? random_.between(30ms, 70ms) : 0s;
  }

 private:
  struct Link {
    Time used = -kForever;
    Time ready{};
  };

  // Each machine has one queue for all that it sends and receives, and drops what does not fit.
  std::optional<Time> pass_through(MachineId machine, std::size_t bytes) {
    const Plan::Bandwidth& bandwidth = plan_.bandwidth;
    const Time now = scheduler_.now();
    Time& busy_until = busy_until_[machine];
    if (busy_until - now > bandwidth.longest_queue) return std::nullopt;
    busy_until = std::max(busy_until, now) + bandwidth.per_packet +
                 bandwidth.per_byte * static_cast<std::int64_t>(bytes);
    return busy_until - now;
  }

  std::optional<Time> pass_sick_path(const Fault& fault, MachineId from, std::size_t bytes) {
    if (fault.kind != Fault::Kind::kThinPath) {
      return random_.chance(fault.loss) ? std::nullopt : std::optional(fault.delay);
    }
    if (!fault.machines[from]) return 0s;
    return pass_queue(thin_until_[{from, Slowdown::kOut}], bytes, fault.bytes_a_second,
                      fault.delay);
  }

  std::optional<Time> pass_slow_link(MachineId machine, MachineId other, int way,
                                     std::size_t bytes) {
    if (const auto& link = plan_.bottleneck;
        link && link->serves(machine) && !link->serves(other) && link->way == way) {
      return pass_queue(thin_until_[{machine, way}], bytes, link->bytes_a_second,
                        link->longest_queue);
    }
    using enum protocol::Slowness::Cause;
    const std::optional<Slowdown>& slowdown = plan_.slowdown;
    const Time now = scheduler_.now();
    if (!slowdown || !slowdown->strikes(machine, now) || (slowdown->ways & way) == 0) return 0s;
    if (slowdown->cause == kLoss && random_.chance(slowdown->loss)) return std::nullopt;
    if (slowdown->cause == kDelay) return slowdown->delay / std::popcount<unsigned>(slowdown->ways);
    if (slowdown->cause != kBandwidth) return 0s;
    Time& busy_until = thin_until_[{machine, way}];
    // The model's frames are tiny, so this stands for the queue that real work keeps.
    if (now < slowdown->work_leaves) busy_until = std::max(busy_until, now + slowdown->delay / 8);
    return pass_queue(busy_until, bytes, 5'000'000 / 8, 200ms);
  }

  std::optional<Time> pass_queue(Time& busy_until, std::size_t bytes, std::int64_t bytes_a_second,
                                 Time longest) {
    constexpr std::int64_t kHeaders = 66;
    const Time now = scheduler_.now();
    if (busy_until - now > longest) return std::nullopt;
    busy_until = std::max(busy_until, now) +
                 (static_cast<std::int64_t>(bytes) + kHeaders) * Time(1s) / bytes_a_second;
    return busy_until - now;
  }

  Time warm_up(MachineId from, MachineId to) {
    const Time now = scheduler_.now();
    Link& link = links_[std::uint64_t{std::min(from, to)} << 32 | std::max(from, to)];
    if (now - std::exchange(link.used, now) > 30s) link.ready = now + random_.between(0s, 2s);
    return std::max<Time>(link.ready - now, 0s);
  }

  const Plan& plan_;
  const Scheduler& scheduler_;
  Random& random_;
  std::vector<const Fault*> faults_;
  std::vector<Time> busy_until_ = std::vector<Time>(plan_.most_machines());
  std::map<std::pair<MachineId, int>, Time> thin_until_;  // for each way
  std::unordered_map<std::uint64_t, Link> links_;
};

}  // namespace tidelock::simulator
