// The contract's allowances, in terms of the plan's faults.
#include "simulator/excuses.hpp"

#include "simulator/simulation.hpp"

namespace tidelock::simulator {
namespace {

using Kind = Fault::Kind;

constexpr Time kBound = 5s;  // for noticing a fault, and for recovering from one
constexpr Time kPairBound = 10s;
constexpr Time kLastUse = 1s;  // before a hang, if the holder's packets had to be sent again

bool stops(const Fault& fault, MachineId machine) {
  return fault.stops() && fault.machines[machine];
}

bool touches(const Fault& fault, MachineId a, MachineId b) {
  if (fault.hits_ranks()) return false;
  if (fault.is_weather()) return true;
  if (fault.is_cut()) return fault.machines[a] != fault.machines[b];
  return fault.machines[a] || fault.machines[b] || fault.others[a] || fault.others[b];
}

}  // namespace

std::vector<const Fault*> Excuses::recent(Time since, MachineId a, MachineId b) const {
  const std::vector<Fault>& faults = simulation_.plan.faults;
  const Time now = simulation_.scheduler.now();
  // A machine recovers from nothing while it is stopped.
  Time start = since - kBound;
  for (auto fault = faults.rbegin(); fault != faults.rend(); ++fault) {
    if ((stops(*fault, a) || stops(*fault, b)) && fault->at <= now && fault->end() >= start) {
      start = std::min(start, fault->at) - (fault->at > start ? fault->duration : kBound);
    }
  }
  std::vector<const Fault*> found;
  for (const Fault& fault : faults) {
    if (fault.at <= now && fault.end() >= start) found.push_back(&fault);
  }
  return found;
}

// Machines that are left with a small part of a large job find each other by one sweep. That is too
// slow on cold links, and another fault can spoil it.
bool Excuses::is_stranded(const std::vector<const Fault*>& faults, MachineId observer) const {
  const std::size_t machines = simulation_.nodes.size();
  if (machines <= 9 || (!simulation_.plan.cold_links && simulation_.plan.faults.size() == 1))
    return false;
  MachineSet hidden = simulation_.plan.nobody();
  for (const Fault* fault : faults) {
    for (MachineId other = 0; other < machines; ++other) {
      if (fault->hides(other, observer)) hidden.set(other);
    }
  }
  // On cold links, strangers answer too late to stand in for all of a machine's neighbours.
  return hidden.count() > (simulation_.plan.cold_links ? 7 : machines / 2);
}

bool Excuses::for_losing_contact(MachineId observer, MachineId subject, Time since) const {
  const MachineSet& expelled = simulation_.membership.expelled();
  if (simulation_.nodes[subject].is_gone() || expelled[subject] || expelled[observer]) return true;
  if (simulation_.membership.have_parted(observer, subject)) return true;
  if (simulation_.arrivals.were_strangers(observer, subject, since - kBound)) {
    // They know of each other only through the newer one's sponsor.
    const auto [older, newer] = std::minmax(observer, subject);
    const MachineId sponsor = simulation_.arrivals.sponsor_of(newer);
    if (for_losing_contact(sponsor, older == newer ? sponsor : older, since - kBound)) return true;
    // A new machine cannot come up until its sponsor has welcomed it.
    if (subject == newer && was_stopped(sponsor, since - kBound) &&
        for_losing_contact(older == newer ? sponsor : older, sponsor, since)) {
      return true;
    }
  }
  const std::vector<const Fault*> faults = recent(since, observer, subject);
  std::vector<const Fault*> lesser;
  for (const Fault* fault : faults) {
    if (!touches(*fault, observer, subject)) continue;
    const bool breaks_pair = fault->hits_links() && (fault->blocks(observer, subject, true) ||
                                                     fault->blocks(subject, observer, true));
    if (!fault->is_mild() && (fault->hides(subject, observer) || breaks_pair)) return true;
    if (!fault->is_mild() && (fault->kind == Kind::kLoss || fault->is_sickness())) return true;
    if (fault->kind != Kind::kReset) lesser.push_back(fault);
  }
  // Two short faults make one long one, unless there is time to recover between them.
  for (std::size_t i = 0; i < lesser.size(); ++i) {
    for (std::size_t j = 0; j < i; ++j) {
      if (lesser[i]->at < lesser[j]->end() + 2s) return true;
    }
  }
  return is_stranded(faults, observer);
}

bool Excuses::path_was_disturbed(MachineId a, MachineId b, Time since) const {
  return for_losing_contact(b, a, since) ||
         std::ranges::any_of(recent(since, a, b),
                             [&](const Fault* fault) { return touches(*fault, a, b); });
}

bool Excuses::links_were_disturbed(MachineId machine, Time since) const {
  return std::ranges::all_of(simulation_.nodes[machine].lifelines(), [&](MachineId link) {
    return std::ranges::any_of(recent(since, machine, link),
                               [&](const Fault* fault) { return touches(*fault, machine, link); });
  });
}

bool Excuses::rank_was_halted(Rank rank, Time since) const {
  const MachineId machine = simulation_.plan.job.machine_of[rank];
  const Time now = simulation_.scheduler.now();
  Time stopped{};
  Time idle{};
  for (const Fault* fault : recent(since, machine, machine)) {
    const Time lasted = std::min(fault->end(), now) - fault->at;
    if (std::ranges::count(fault->ranks, rank) > 0) {
      idle += lasted;
      if (fault->kind != Kind::kRankHang) stopped += lasted;
    } else if (fault->is_mild() && !fault->hits_ranks()) {
      // The hold limit runs on at the target while the holder's machine or its path is stopped.
      idle += std::min<Time>(lasted, 2s);
    }
  }
  return stopped > 2s ||
         idle > simulation_.plan.soonest(simulation_.plan.job.hold_limit) - kLastUse;
}

bool Excuses::rank_was_held_up(Rank rank) const {
  const Time held = simulation_.ranks[rank].nested_for();
  return held > simulation_.plan.soonest(simulation_.plan.job.hold_limit) - kLastUse &&
         !is_calm(simulation_.scheduler.now() - held - kBound, nullptr);
}

bool Excuses::for_overtaking(Rank rank, Time since) const {
  const MachineId home = simulation_.plan.job.machine_of[rank];
  const auto was_out_of_touch = [&](const Node& other) {
    return other.id != home && !other.is_gone() &&
           (for_losing_contact(other.id, home, since) || for_losing_contact(home, other.id, since));
  };
  const auto has_left = [&](const Node& other) { return other.is_gone(); };
  const bool is_outnumbered =
      2 * std::ranges::count_if(simulation_.nodes, has_left) > std::ssize(simulation_.nodes);
  return for_losing_patience() && (is_outnumbered || rank_was_halted(rank, since) ||
                                   std::ranges::any_of(simulation_.nodes, was_out_of_touch));
}

bool Excuses::was_stopped(MachineId machine, Time since) const {
  return std::ranges::any_of(simulation_.plan.faults, [&](const Fault& fault) {
    return stops(fault, machine) && fault.at <= simulation_.scheduler.now() &&
           fault.end() + Simulation::kSuspensionSkew >= since;
  });
}

bool Excuses::is_calm(Time since, const Fault* fault) const {
  if (simulation_.arrivals.any_missing(since - simulation_.plan.job.expel_after)) return false;
  return std::ranges::none_of(simulation_.plan.faults, [&](const Fault& other) {
    const Time end = other.end() == kForever ? other.at : other.end();
    return &other != fault && other.at <= simulation_.scheduler.now() && end >= since;
  });
}

bool Excuses::for_losing_patience() const {
  if (simulation_.has_window_handler() || simulation_.membership.any_cut_off() ||
      simulation_.membership.expelled().any()) {
    return true;
  }
  const Time now = simulation_.scheduler.now();
  Time trouble{};
  for (const Fault& fault : simulation_.plan.faults) {
    if (fault.at <= now) trouble += std::min(fault.end(), now) - fault.at + kLastUse;
  }
  return trouble >= simulation_.plan.soonest(simulation_.plan.job.hold_limit);
}

Time Excuses::after_running(Time from, Time length) const {
  for (const Fault& fault : simulation_.plan.faults) {
    const auto stands = [&](const Node& node) { return stops(fault, node.id) || node.is_gone(); };
    if (fault.at > simulation_.scheduler.now() || !std::ranges::all_of(simulation_.nodes, stands))
      continue;
    if (!fault.stops() || fault.end() <= from || fault.at >= from + length) continue;
    length -= std::max<Time>(fault.at - from, 0s);
    from = fault.end();
  }
  return from + length;
}

Time Excuses::end_of_patience() const {
  const Time expel_after = simulation_.plan.job.expel_after;
  Time end{};
  for (const Fault& fault : simulation_.plan.faults) {
    if (fault.at > simulation_.scheduler.now() || fault.kind == Kind::kRankKill) continue;
    end = std::max(end, fault.is_fatal() ? after_running(fault.at, expel_after) : fault.end());
  }
  // Machines that have left are silent for good: one may be cut off, and then leave in its turn.
  const auto has_left = [&](const Node& node) { return simulation_.outcome.has_exited(node.id); };
  if (std::ranges::any_of(simulation_.nodes, has_left)) end += 2 * expel_after;
  return end + kBound;
}

// Only a cut between single machines can keep a first connection from one that the rest hear.
bool Excuses::for_slow_first_dial(MachineId a, MachineId b, Time called) const {
  const Time now = simulation_.scheduler.now();
  const Time extra = std::max<Time>(simulation_.plan.job.expel_after - kPairBound, 0s);
  const auto is_cutting = [&](const Fault& fault) {
    return fault.hits_links() && (fault.blocks(a, b, true) || fault.blocks(b, a, true)) &&
           fault.at <= now && now <= fault.end() + kBound;
  };
  return std::ranges::any_of(simulation_.plan.faults, is_cutting) &&
         now <= deadline_for_call(called) + extra;
}

// Each fault, and each return from one, can hold a queue up once more.
Time Excuses::deadline_for_call(Time called) const {
  const Time now = simulation_.scheduler.now();
  const Plan& plan = simulation_.plan;
  Time start = called;
  for (const Fault& fault : plan.faults) {
    // The end of a lone cut buys no time, unless lost packets may slow the recovery, or a rank that
    // was overtaken returns into a deadlock.
    const bool is_lone_cut = fault.is_cut() && plan.faults.size() == 1 && plan.loss == 0 &&
                             plan.nesting == Plan::Nesting::kNone;
    if (fault.at > now) continue;
    start = std::max(start, fault.end() <= now && !is_lone_cut ? fault.end() : fault.at);
  }
  Time allowance = kBound;
  for (const Fault& fault : plan.faults) {
    if (fault.at > now || fault.end() < called) continue;
    const Time lasts = std::max<Time>(std::min(fault.end(), now) - start, 0s);
    // A stuck stream is found when somebody waits on it, so each cut pair may take its turn.
    const std::size_t pairs = std::min(fault.others.count(), plan.origins.size());
    const Time turns =
        static_cast<int>(pairs) * kPairBound - (plan.faults.size() == 1 ? kBound : 0s);
    if (fault.hits_links()) allowance += std::min(lasts, turns);
    // A lossy path has lucky spells, and each puts off the complaint.
    const int spells = fault.kind == Kind::kLossyPath ? 3 : 1;
    if (fault.is_sickness()) allowance += std::min<Time>(lasts, spells * kPairBound);
    if (fault.kind == Kind::kRankHang) {
      allowance += std::min(lasts, static_cast<int>(fault.ranks.size()) * plan.job.hold_limit);
    }
    if (fault.is_weather() || fault.kind == Kind::kSuspend) allowance += lasts;
  }
  return start + allowance;
}

}  // namespace tidelock::simulator
