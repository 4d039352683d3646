// The contract's rules for the end of a job.
#include "simulator/outcome_checker.hpp"

#include "simulator/simulation.hpp"

namespace tidelock::simulator {

using protocol::Verdict;

MachineId OutcomeChecker::home(Rank rank) const { return simulation_.plan.job.machine_of[rank]; }

bool OutcomeChecker::is_out(Rank rank) const {
  return simulation_.ranks[rank].has_ended() || simulation_.membership.expelled()[home(rank)];
}

bool OutcomeChecker::is_sound(MachineId machine) const {
  return !simulation_.membership.expelled()[machine] &&
         (has_exited(machine) || !simulation_.nodes[machine].is_gone());
}

bool OutcomeChecker::may_be_ending() const {
  if (simulation_.plan.ensemble)
    return simulation_.attempts.may_be_ending || simulation_.membership.any_cut_off();
  if (!aborts_.empty() || simulation_.scheduler.now() >= simulation_.plan.finish) return true;
  const auto out = [this](const ModelRank& rank) { return is_out(rank.rank); };
  return simulation_.plan.program == Plan::Program::kTolerant
             ? std::ranges::all_of(simulation_.ranks, out)
             : std::ranges::any_of(simulation_.ranks, out);
}

bool OutcomeChecker::has_failed_the_job(MachineId machine) const {
  return has_exited(machine) && verdicts_.at(machine).first.status != 0 &&
         !ended_cut_off_.contains(machine);
}

void OutcomeChecker::rank_ended(Rank rank, int wait_status, bool finalized) {
  const bool is_tolerant = simulation_.plan.program == Plan::Program::kTolerant;
  if (wait_status != 0) killed_.insert(rank);
  if (wait_status == 0 || (finalized && is_tolerant)) return;
  lost_ranks_.insert(rank);
  if (is_tolerant || simulation_.plan.faults.size() != 1) return;
  simulation_.scheduler.after(4s, [this] {
    // A host that was admitted and never came up is a second fault, until it is expelled.
    const Time since = simulation_.scheduler.now() - simulation_.plan.job.expel_after - 4s;
    if (simulation_.arrivals.any_missing(since)) return;
    require(std::ranges::all_of(simulation_.nodes, &Node::is_gone),
            "the job outlived a fatal loss");
  });
}

void OutcomeChecker::rank_failed(MachineId observer, Rank rank) {
  require(lost_ranks_.contains(rank) || (killed_.contains(rank) && observer == home(rank)),
          "m{} says that rank {} has failed", observer, rank);
  require(failures_heard_.emplace(observer, rank).second, "m{} reported rank {} twice", observer,
          rank);
}

void OutcomeChecker::rank_finalizing(Rank rank) {
  finalizing_.insert(rank);
  last_finalize_ = simulation_.scheduler.now();
}

void OutcomeChecker::finalize_returned(Rank rank) {
  if (simulation_.membership.any_cut_off() || !is_sound(home(rank))) return;
  for (Rank other = 0; other < simulation_.ranks.size(); ++other) {
    require(finalizing_.contains(other) || is_out(other),
            "rank {} left MPI_Finalize before rank {} entered it", rank, other);
  }
}

void OutcomeChecker::ranks_dismissed(MachineId machine) {
  farewell_ends_[machine] = simulation_.scheduler.now() + timing::kFarewellLimit;
}

void OutcomeChecker::job_ended(MachineId machine, const Verdict& verdict) {
  const Node& node = simulation_.nodes[machine];
  simulation_.scheduler.trace("m{} exits with {}: {}", machine, verdict.status, verdict.reason);
  require((verdict.status == 0) == verdict.reason.empty(), "m{} gave no reason", machine);
  if (simulation_.plan.faults.empty()) {
    simulation_.statistics.note("job ended after, s",
                                seconds(simulation_.scheduler.now() - last_finalize_));
  }
  if (node.state_of(machine) == protocol::MachineState::kRetired) {
    return require(verdict.status == 0, "m{} has retired, but fails", machine);
  }
  if (node.state_of(machine) == protocol::MachineState::kExpelled) {
    return require(verdict.status != 0, "m{} was expelled, but exits with 0", machine);
  }
  if (verdict.reason.starts_with("lost contact")) {
    check_cut_off(node);
    ended_cut_off_.insert(machine);
  } else if (verdict.reason.starts_with("every rank has ended")) {
    check_unheard(node);
    ended_cut_off_.insert(machine);
  } else {
    require(may_be_ending(), "m{} ended the job for no reason", machine);
  }
  require(!verdict.reason.ends_with("met a fatal error") || aborts_.contains(verdict.reason),
          "m{} names an abort that never was", machine);
  check_status(machine, verdict);
  check_agreement(machine, verdict);
  verdicts_[machine] = {verdict, simulation_.scheduler.now()};
}

// A machine stops voting before the job ends only if no rank runs on its whole side of a cut.
void OutcomeChecker::check_cut_off(const Node& node) const {
  require(simulation_.membership.has_seen_cut_off(node.id), "m{} left, but was never cut off",
          node.id);
  for (const Node& other : simulation_.nodes) {
    require(node.state_of(other.id) != protocol::MachineState::kLive ||
                std::ranges::all_of(other.ranks, &ModelRank::has_ended),
            "m{} left while ranks ran on m{}", node.id, other.id);
  }
  simulation_.statistics.count("cut-off machines that left");
}

// It may give up a success only if most of its neighbours were out of its reach.
void OutcomeChecker::check_unheard(const Node& node) const {
  require(std::ranges::all_of(simulation_.ranks, &ModelRank::has_ended),
          "m{} says that every rank has ended", node.id);
  const std::vector<MachineId> neighbours = node.lifelines();
  const Time since = simulation_.scheduler.now() - simulation_.plan.job.expel_after;
  const auto is_out_of_reach = [&](MachineId other) {
    return simulation_.excuses.for_losing_contact(node.id, other, since);
  };
  require(!simulation_.excuses.is_calm(simulation_.plan.finish) &&
              2 * std::ranges::count_if(neighbours, is_out_of_reach) > std::ssize(neighbours),
          "m{} doubts for no reason that its end was heard", node.id);
  simulation_.statistics.count(!simulation_.membership.expelled()[node.id]
                                   ? "unheard ends of members"
                                   : "unheard ends of expelled machines");
}

void OutcomeChecker::check_status(MachineId machine, const Verdict& verdict) const {
  const auto on_sound_machine = [this](Rank rank) { return is_sound(home(rank)); };
  bool should_succeed = false;
  if (simulation_.plan.program == Plan::Program::kTolerant) {
    should_succeed = std::ranges::any_of(finalizing_, [&](Rank rank) {
      return !lost_ranks_.contains(rank) && on_sound_machine(rank);
    });
  } else {
    require(verdict.status != 0 || std::ranges::none_of(lost_ranks_, on_sound_machine),
            "m{} exits with 0 after a fatal loss", machine);
    should_succeed =
        lost_ranks_.empty() && std::ranges::all_of(simulation_.ranks, [&](const auto& each) {
          return on_sound_machine(each.rank);
        });
  }
  require(verdict.status == 0 || !should_succeed || !aborts_.empty() ||
              ended_cut_off_.contains(machine),
          "m{} failed a job that survived: {}", machine, verdict.reason);
}

void OutcomeChecker::check_agreement(MachineId machine, const Verdict& verdict) const {
  // A machine that is out, or may have missed the end, may fail in words of its own.
  const auto is_own = [this](MachineId each, const Verdict& its) {
    return its.status != 0 && (ended_cut_off_.contains(each) || !is_sound(each));
  };
  const Excuses& excuses = simulation_.excuses;
  for (const auto& [other, exit] : verdicts_) {
    auto [theirs, when] = exit;
    // A machine that stays on for a majority chose its reason long before it exits.
    for (const MachineId each : {machine, other}) {
      if (farewell_ends_.contains(each)) when = std::min(when, farewell_ends_.at(each));
    }
    require(theirs.reason == verdict.reason || is_own(machine, verdict) || is_own(other, theirs) ||
                (verdict.status != 0 && theirs.status != 0 &&
                 (excuses.path_was_disturbed(machine, other, when) ||
                  excuses.links_were_disturbed(machine, when) ||
                  excuses.links_were_disturbed(other, when))),
            "m{} and m{} disagree on the verdict", machine, other);
  }
}

}  // namespace tidelock::simulator
