// The contract's rules for the end of a job.
#include "simulator/outcome_checker.hpp"

#include "simulator/world.hpp"

namespace tidelock::simulator {

using protocol::Verdict;

MachineId OutcomeChecker::home(Rank rank) const { return world_.plan.job.machine_of[rank]; }

bool OutcomeChecker::is_out(Rank rank) const {
  return world_.ranks[rank].has_ended() || world_.membership.expelled()[home(rank)];
}

bool OutcomeChecker::is_sound(MachineId machine) const {
  return !world_.membership.expelled()[machine] &&
         (has_exited(machine) || !world_.nodes[machine].is_gone());
}

bool OutcomeChecker::may_be_ending() const {
  if (aborted_ || world_.scheduler.now() >= world_.plan.finish) return true;
  const auto out = [this](const ModelRank& rank) { return is_out(rank.rank); };
  return world_.plan.program == Plan::Program::kTolerant ? std::ranges::all_of(world_.ranks, out)
                                                         : std::ranges::any_of(world_.ranks, out);
}

void OutcomeChecker::rank_ended(Rank rank, int wait_status, bool finalized) {
  const bool is_tolerant = world_.plan.program == Plan::Program::kTolerant;
  if (wait_status == 0 || (finalized && is_tolerant)) return;
  lost_ranks_.insert(rank);
  if (is_tolerant || world_.plan.faults.size() != 1) return;
  world_.scheduler.after(4s, [this] {
    require(std::ranges::all_of(world_.nodes, &Node::is_gone), "the job outlived a fatal loss");
  });
}

void OutcomeChecker::rank_failed(MachineId observer, Rank rank) {
  require(lost_ranks_.contains(rank), "m{} says that rank {} has failed", observer, rank);
  require(failures_heard_.emplace(observer, rank).second, "m{} reported rank {} twice", observer,
          rank);
}

void OutcomeChecker::rank_finalizing(Rank rank) {
  finalizing_.insert(rank);
  last_finalize_ = world_.scheduler.now();
}

void OutcomeChecker::finalize_returned(Rank rank) {
  if (world_.membership.any_cut_off() || !is_sound(home(rank))) return;
  for (Rank other = 0; other < world_.ranks.size(); ++other) {
    require(finalizing_.contains(other) || is_out(other),
            "rank {} left MPI_Finalize before rank {} entered it", rank, other);
  }
}

void OutcomeChecker::job_ended(MachineId machine, const Verdict& verdict) {
  const Node& node = world_.nodes[machine];
  world_.scheduler.trace("m{} exits with {}: {}", machine, verdict.status, verdict.reason);
  require((verdict.status == 0) == verdict.reason.empty(), "m{} gave no reason", machine);
  if (world_.plan.faults.empty()) {
    world_.statistics.note("job ended after, s", seconds(world_.scheduler.now() - last_finalize_));
  }
  if (node.state_of(machine) == protocol::MachineState::kExpelled) {
    return require(verdict.status != 0, "m{} was expelled, but exits with 0", machine);
  }
  const bool is_idle = std::ranges::all_of(node.ranks, &ModelRank::has_ended);
  require(may_be_ending() || (world_.membership.any_cut_off() && is_idle),
          "m{} ended the job for no reason", machine);
  check_status(machine, verdict);
  check_agreement(machine, verdict);
  verdicts_[machine] = {verdict, world_.scheduler.now()};
}

void OutcomeChecker::check_status(MachineId machine, const Verdict& verdict) const {
  const auto on_sound_machine = [this](Rank rank) { return is_sound(home(rank)); };
  bool should_succeed = false;
  if (world_.plan.program == Plan::Program::kTolerant) {
    should_succeed = std::ranges::any_of(finalizing_, [&](Rank rank) {
      return !lost_ranks_.contains(rank) && on_sound_machine(rank);
    });
  } else {
    require(verdict.status != 0 || std::ranges::none_of(lost_ranks_, on_sound_machine),
            "m{} exits with 0 after a fatal loss", machine);
    should_succeed =
        lost_ranks_.empty() && std::ranges::all_of(world_.ranks, [&](const auto& each) {
          return on_sound_machine(each.rank);
        });
  }
  require(verdict.status == 0 || !should_succeed || aborted_ || world_.membership.any_cut_off(),
          "m{} failed a job that survived: {}", machine, verdict.reason);
}

void OutcomeChecker::check_agreement(MachineId machine, const Verdict& verdict) const {
  // A machine that is out, or may have missed the end, may fail in words of its own.
  const auto is_own = [this](MachineId each, const Verdict& its) {
    return its.status != 0 && (world_.membership.any_cut_off() || !is_sound(each));
  };
  for (const auto& [other, exit] : verdicts_) {
    const auto& [theirs, when] = exit;
    require(theirs.reason == verdict.reason || is_own(machine, verdict) || is_own(other, theirs) ||
                (verdict.status != 0 && theirs.status != 0 &&
                 world_.excuses.path_was_disturbed(machine, other, when)),
            "m{} and m{} disagree on the verdict", machine, other);
  }
}

}  // namespace tidelock::simulator
