// Safety is checked at each change of state, and the time bounds when they fall due.
#include "simulator/membership_checker.hpp"

#include "simulator/simulation.hpp"

namespace tidelock::simulator {

using protocol::MachineState;
using Kind = Fault::Kind;

namespace {

constexpr Time kDetectionBound = 3800ms;
constexpr Time kSicknessBound = 55s;  // a lossy path may have several lucky spells

// From the end of --expel-after until every machine has the new view.
Time agreement_bound(std::size_t machines) { return machines <= 32 ? 3s : 6s; }

}  // namespace

MembershipChecker::MembershipChecker(Simulation& simulation)
    : simulation_(simulation),
      expelled_(simulation.plan.nobody()),
      expelled_by_(expelled_.size(), expelled_),
      final_at_(expelled_by_),
      cut_off_by_(expelled_by_) {}

void MembershipChecker::start() {
  Scheduler& scheduler = simulation_.scheduler;
  const Plan& plan = simulation_.plan;
  // A machine's last heartbeats may still be in a queue, and so may a ballot and its view.
  const Time queued = plan.bottleneck ? plan.bottleneck->longest_queue + 1s : 0s;
  const Time settled = 3 * queued + plan.job.expel_after + agreement_bound(expelled_.size());
  for (const Fault& fault : plan.faults) {
    const auto during = [&](Time delay, void (MembershipChecker::*check)(const Fault&)) {
      if (fault.at + delay >= fault.end()) return;
      scheduler.at(fault.at + delay, [=, this, &fault] {
        if (!simulation_.outcome.may_be_ending()) (this->*check)(fault);
      });
    };
    during(queued + kDetectionBound, &MembershipChecker::check_noticed);
    during(settled, &MembershipChecker::check_settled);
    if (fault.is_sickness()) during(kSicknessBound, &MembershipChecker::check_sick_one_is_out);
    if (fault.end() == kForever) {
      scheduler.at(fault.at + 5001ms, [this] { check_recovered(); });
    } else {
      scheduler.at(fault.end(), [this, &fault] {
        simulation_.scheduler.after(1500ms,
                                    [this, &fault, out = expelled_] { check_told(fault, out); });
      });
      scheduler.at(fault.end() + 5001ms, [this] { check_recovered(); });
    }
  }
  scheduler.at(plan.finish - 1ms, [this] { check_recovered(); });
}

bool MembershipChecker::is_member(MachineId machine) const {
  return simulation_.nodes[machine].is_running() && !expelled_[machine] &&
         !final_at_[machine][machine];
}

void MembershipChecker::machine_changed(MachineId observer, MachineId subject, MachineState state) {
  constexpr std::array kNames{"live", "unreachable", "cut off", "crashed", "expelled", "retired"};
  const Time now = simulation_.scheduler.now();
  simulation_.scheduler.trace("m{} sees m{} as {}", observer, subject,
                              kNames[static_cast<int>(state)]);
  require(!final_at_[observer][subject], "m{} changed the final state of m{}", observer, subject);
  final_at_[observer][subject] = is_final(state);
  require(!cut_off_by_[observer][subject] || is_final(state), "m{} took back its cut-off of m{}",
          observer, subject);
  if (state == MachineState::kUnreachable) simulation_.statistics.count("suspicions");
  measure(observer, subject, state);
  if (state == MachineState::kExpelled) {
    check_expulsion(observer, subject);
  } else if (state == MachineState::kCrashed) {
    require(simulation_.nodes[subject].is_gone(), "m{} says that m{} has crashed", observer,
            subject);
    require(!simulation_.outcome.has_exited(subject) || any_cut_off() || expelled_[subject] ||
                !simulation_.excuses.is_calm(now - 10s),
            "m{} took the exit of m{} for a crash", observer, subject);
    // It could outlive a crash without a majority, and succeed.
    require(!simulation_.outcome.has_failed_the_job(subject),
            "m{} took the failure of m{} for a crash", observer, subject);
  } else if (state != MachineState::kLive && state != MachineState::kRetired &&
             !simulation_.outcome.may_be_ending()) {
    require(simulation_.excuses.for_losing_contact(observer, subject, now),
            "m{} suspects m{} for no reason", observer, subject);
    follow_pair(observer, subject);
  }
  if (state != MachineState::kCutOff) return;
  require(
      has_had_trouble_for(simulation_.plan.job.expel_after) || simulation_.nodes[subject].is_gone(),
      "m{} cut m{} off too soon", observer, subject);
  saw_cut_off_.insert(observer);
  cut_off_by_[observer].set(subject);
}

// The faults must add up to the limit, less the time to notice that one has ended.
bool MembershipChecker::has_had_trouble_for(Time limit) const {
  Time trouble{};
  const Time now = simulation_.scheduler.now();
  for (const Fault& fault : simulation_.plan.faults) {
    if (fault.at > now || fault.hits_ranks() || fault.kind == Kind::kSuspend) continue;
    trouble += std::min(fault.end(), now) - fault.at + 2s;
  }
  return trouble >= simulation_.plan.soonest(limit);
}

void MembershipChecker::check_expulsion(MachineId observer, MachineId subject) {
  if (!expelled_[subject] && !simulation_.nodes[subject].is_gone()) {
    const Job& job = simulation_.plan.job;
    require(has_had_trouble_for(job.has_teams() ? timing::kEarlyExpelAfter : job.expel_after),
            "m{} expelled m{} too soon", observer, subject);
    const Fault& first = simulation_.plan.faults.at(0);
    const auto strikes_it = [&](const Fault& each) {
      return each.machines[subject] && each.at <= simulation_.scheduler.now() &&
             !each.hits_ranks() && !each.is_mild();
    };
    require(!first.is_sickness() || first.machines[subject] ||
                std::ranges::any_of(simulation_.plan.faults, strikes_it),
            "m{} was expelled in place of the sick machine", subject);
    const auto stops_same_machine = [&](const Fault& each) {
      return each.kind == Kind::kPause && each.machines == first.machines;
    };
    require(first.machines[subject] || first.machines.count() > 1 || expelled_.size() < 3 ||
                !std::ranges::all_of(simulation_.plan.faults, stops_same_machine),
            "m{} was expelled in place of the one that stops", subject);
    if (first.is_sickness()) {
      simulation_.statistics.note("sick machine expelled after, s",
                                  seconds(simulation_.scheduler.now() - first.at));
    }
    simulation_.last_copies.expelled(simulation_.nodes[observer], subject);
    simulation_.statistics.count("live machines expelled");
  }
  if (!expelled_[subject] && simulation_.plan.job.has_teams()) measure_expulsion(subject);
  expelled_.set(subject);
  if (observer == subject) return;
  // Views come in one order, so nobody expels a machine that has expelled it or will.
  require(!expelled_by_[subject][observer], "m{} and m{} have expelled each other", observer,
          subject);
  expelled_by_[observer].set(subject);
}

void MembershipChecker::measure_expulsion(MachineId subject) {
  for (const Fault& fault : simulation_.plan.faults) {
    if (fault.kind == Kind::kPowerLoss && fault.machines[subject] &&
        fault.at <= simulation_.scheduler.now()) {
      const Time waited = simulation_.scheduler.now() - fault.at;
      const bool any_stops =
          std::ranges::count(simulation_.plan.faults, Kind::kPause, &Fault::kind) > 0;
      simulation_.statistics.note(
          any_stops ? "expelled beside stops, s" : "expelled after a loss of power, s",
          seconds(waited));
      if (waited >= simulation_.plan.job.expel_after)
        simulation_.statistics.count("losses of power waited out");
    }
  }
}

void MembershipChecker::measure(MachineId observer, MachineId subject, MachineState state) {
  const Plan& plan = simulation_.plan;
  if (plan.faults.size() != 1 || simulation_.outcome.may_be_ending()) return;
  const Fault& fault = plan.faults[0];
  const Time now = simulation_.scheduler.now();
  Statistics& statistics = simulation_.statistics;
  if (!fault.hides(subject, observer)) {
    if (state == MachineState::kUnreachable && !fault.hits_links() && !fault.machines[observer]) {
      statistics.count("bystanders suspected");
    }
  } else if (state == MachineState::kLive) {
    statistics.note("return seen after, s", seconds(now - fault.end()));
  } else if (state == MachineState::kCrashed) {
    statistics.note("crash seen after, s", seconds(now - fault.at));
  } else if (state == MachineState::kUnreachable && !fault.machines[observer] && !any_cut_off()) {
    statistics.note("silence seen after, s", seconds(now - fault.at));
  } else if (state == MachineState::kExpelled && fault.is_fatal()) {
    statistics.note("expulsion seen after --expel-after and, s",
                    seconds(now - fault.at - plan.job.expel_after));
  }
}

void MembershipChecker::check_noticed(const Fault& fault) {
  for (MachineId observer = 0; observer < expelled_.size(); ++observer) {
    if (!is_member(observer) || simulation_.excuses.was_stopped(observer, fault.at - 2s)) continue;
    for (MachineId subject = 0; subject < expelled_.size(); ++subject) {
      if (simulation_.arrivals.were_strangers(observer, subject, fault.at)) continue;
      require(subject == observer || !fault.hides(subject, observer) ||
                  simulation_.nodes[observer].state_of(subject) != MachineState::kLive,
              "m{} has not noticed the silence of m{}", observer, subject);
    }
  }
}

// Every hidden machine is final by now, or else reported as cut off for want of a majority.
void MembershipChecker::check_settled(const Fault& fault) {
  if (!simulation_.excuses.is_calm(fault.at - 5s, &fault)) return;
  for (MachineId observer = 0; observer < expelled_.size(); ++observer) {
    if (!is_member(observer)) continue;
    const Node& node = simulation_.nodes[observer];
    std::size_t reachable = 0;
    std::size_t current = 0;
    std::size_t voters = 0;
    std::size_t retired = 0;
    for (MachineId other = 0; other < node.directory().machines(); ++other) {
      if (!node.directory().has_joined(other)) continue;
      if (node.directory().has_retired(other)) {
        ++retired;
        continue;
      }
      ++voters;
      const bool is_hidden = fault.hides(other, observer) || cut_off_by_[observer][other];
      reachable += is_member(other) && !is_hidden ? 1 : 0;
      current += node.state_of(other) != MachineState::kCrashed ? 1 : 0;
    }
    const bool has_majority = 2 * reachable > voters;
    // Exactly half may vote confirmed crashes out, and are then a majority of what is left.
    // Those that have retired may have voted first.
    const bool may_expel =
        2 * reachable + retired > voters || (2 * reachable == voters && 2 * reachable > current);
    for (MachineId subject = 0; subject < expelled_.size(); ++subject) {
      if (subject == observer || !fault.hides(subject, observer)) continue;
      if (simulation_.arrivals.were_strangers(observer, subject, fault.at)) continue;
      const MachineState state = node.state_of(subject);
      require(is_final(state) || (state == MachineState::kCutOff && !has_majority),
              "m{} is still undecided about m{}", observer, subject);
      require(
          state != MachineState::kExpelled || may_expel || &fault != simulation_.plan.faults.data(),
          "m{} expelled m{} without a majority", observer, subject);
    }
  }
}

// Unless no epoch needs its paths.
void MembershipChecker::check_sick_one_is_out(const Fault& fault) {
  const Plan& plan = simulation_.plan;
  const auto is_sick = [&](Rank rank) { return fault.machines[plan.job.machine_of[rank]]; };
  for (const Rank origin : plan.origins) {
    for (const Rank target : plan.targets) {
      require(is_sick(origin) == is_sick(target) || expelled_ == fault.machines,
              "the sick machine has not been expelled");
    }
  }
}

// Once one of a pair that cannot talk has said so, the other agrees, and then exactly one goes.
void MembershipChecker::follow_pair(MachineId a, MachineId b) {
  const Plan& plan = simulation_.plan;
  if (plan.faults.size() != 1 || !plan.faults[0].hits_links() || plan.job.machines.size() < 3 ||
      plan.faults[0].others.count() != 1 || simulation_.arrivals.any_missing(0s)) {
    return;
  }
  while_pair_is_cut(1s, [=, this] {
    require(expelled_.any() || simulation_.nodes[b].state_of(a) != MachineState::kLive,
            "m{} still takes m{} for reachable", b, a);
  });
  const Time trials_end = std::max<Time>(plan.job.expel_after - 10s, 0s);
  while_pair_is_cut(trials_end + agreement_bound(expelled_.size()),
                    [=, this] { check_pair_is_resolved(a, b); });
}

void MembershipChecker::while_pair_is_cut(Time delay, const std::function<void()>& check) {
  if (simulation_.scheduler.now() + delay >= simulation_.plan.faults[0].end()) return;
  simulation_.scheduler.after(delay, [=, this] {
    if (!simulation_.outcome.may_be_ending()) check();
  });
}

// A new machine gives the trials their time again, and spares both meanwhile.
void MembershipChecker::check_pair_is_resolved(MachineId a, MachineId b) {
  const Time newest = std::prev(simulation_.nodes.end())->started_at;
  const Time wait = newest + 4s - simulation_.scheduler.now();
  if (wait > 0s) return while_pair_is_cut(wait, [=, this] { check_pair_is_resolved(a, b); });
  require(expelled_.count() == 1 && (expelled_[a] || expelled_[b]),
          "not exactly one of m{} and m{} was expelled", a, b);
  simulation_.statistics.count("stuck pairs resolved");
}

void MembershipChecker::check_told(const Fault& fault, const MachineSet& out) {
  if (simulation_.outcome.may_be_ending() || !simulation_.excuses.is_calm(fault.at - 5s, &fault) ||
      std::ranges::any_of(simulation_.nodes, &Node::is_gone)) {
    return;
  }
  for_each_machine(out, [&](MachineId machine) {
    if (!simulation_.nodes.has(machine)) return;
    require(simulation_.nodes[machine].state_of(machine) == MachineState::kExpelled,
            "m{} has not learned that it was expelled", machine);
    simulation_.statistics.count("expelled machines told");
  });
}

void MembershipChecker::check_recovered() {
  if (simulation_.outcome.may_be_ending()) return;
  const Time now = simulation_.scheduler.now();
  const bool is_calm = simulation_.excuses.is_calm(now - 5s);
  for (MachineId observer = 0; observer < expelled_.size(); ++observer) {
    if (!is_member(observer)) continue;
    for (MachineId subject = 0; subject < expelled_.size(); ++subject) {
      if (simulation_.nodes[observer].state_of(subject) == MachineState::kRetired) continue;
      require(simulation_.nodes[observer].state_of(subject) == MachineState::kLive ||
                  simulation_.excuses.for_losing_contact(observer, subject, now),
              "m{} has not seen m{} return", observer, subject);
    }
  }
  if (is_calm) check_news();
}

bool MembershipChecker::is_in_contact(MachineId machine) const {
  const auto has_parted = [&](const Node& other) {
    return is_member(other.id) && cut_off_by_[machine][other.id];
  };
  return is_member(machine) && std::ranges::none_of(simulation_.nodes, has_parted);
}

// The dead rank's machine has gone without a word, so it passes for silent and may yet bring them.
// Its windows must be known to be lost all the same.
bool MembershipChecker::awaits_last_messages(const ModelRank& rank, Rank lost) {
  const std::vector<MachineId>& home = simulation_.plan.job.machine_of;
  const bool awaits =
      rank.knows_failed(lost) && simulation_.nodes[home[lost]].is_gone() &&
      simulation_.nodes[home[rank.rank]].state_of(home[lost]) == MachineState::kUnreachable;
  if (awaits) simulation_.statistics.count("last messages awaited from a machine that has gone");
  return awaits;
}

// What one rank in contact with the others has known for a while, all know.
void MembershipChecker::check_news() {
  std::set<ContextId> revoked;
  std::set<Rank> failed;
  bool has_handler = false;
  for (const ModelRank& rank : simulation_.ranks) {
    if (!rank.is_running() || !is_in_contact(simulation_.plan.job.machine_of[rank.rank])) continue;
    has_handler |= !simulation_.nodes[simulation_.plan.job.machine_of[rank.rank]].is_patient();
    revoked.insert(rank.revoked().begin(), rank.revoked().end());
    for (const Rank lost : simulation_.outcome.lost_ranks()) {
      if (rank.knows_failed(lost)) failed.insert(lost);
    }
  }
  simulation_.scheduler.after(1500ms, [=, this] {
    if (simulation_.outcome.may_be_ending() ||
        !simulation_.excuses.is_calm(simulation_.scheduler.now() - 6500ms))
      return;
    if (!revoked.empty() || !failed.empty()) simulation_.statistics.count("news checked");
    for (const ModelRank& rank : simulation_.ranks) {
      if (!rank.is_running() || !is_in_contact(simulation_.plan.job.machine_of[rank.rank]))
        continue;
      const auto knows = [&](Rank lost) {
        const std::vector<MachineId>& home = simulation_.plan.job.machine_of;
        if (!simulation_.outcome.has_gossip_of(home[rank.rank], lost) &&
            !is_final(simulation_.nodes[home[rank.rank]].state_of(home[lost]))) {
          simulation_.statistics.count("deaths known only from an End");
        }
        return rank.has_heard_out(lost) || awaits_last_messages(rank, lost);
      };
      const auto needs_no_word = [&](ContextId context) {
        return rank.revoked().contains(context) || !rank.revocation_of(context).names(rank.rank);
      };
      require(std::ranges::all_of(revoked, needs_no_word) && std::ranges::all_of(failed, knows),
              "rank {} has missed some news", rank.rank);
      require(!has_handler ||
                  !simulation_.nodes[simulation_.plan.job.machine_of[rank.rank]].is_patient(),
              "the machine of rank {} has not heard of a window's handler", rank.rank);
    }
  });
}

}  // namespace tidelock::simulator
