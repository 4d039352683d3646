// Deriving each machine's state, and this machine's opinion on expulsions.
#include "protocol/cluster/roster.hpp"

namespace tidelock::protocol::cluster {

Roster::Roster(const Job& job, Detector& detector, const Stalls& stalls, const Expulsion& expulsion,
               Report report)
    : expel_after_(job.expel_after),
      detector_(detector),
      stalls_(stalls),
      expulsion_(expulsion),
      report_(std::move(report)),
      states_(job.machines.size(), MachineState::kLive),
      final_(states_.size()),
      crashed_(final_),
      unreachable_(final_),
      cut_off_(final_) {}

void Roster::set_state(MachineId machine, MachineState state) {
  if (states_[machine] == state) return;
  states_[machine] = state;
  cut_off_[machine] = state == MachineState::kCutOff;
  unreachable_[machine] = state == MachineState::kCutOff || state == MachineState::kUnreachable;
  report_(machine, state);
}

void Roster::make_final(MachineId machine, MachineState state) {
  // Also for one that was expelled first: ballots rely on knowing every crash that they name.
  if (state == MachineState::kCrashed) crashed_.set(machine);
  if (final_.test_set(machine)) return;
  detector_.forget(machine);
  set_state(machine, state);
}

MachineSet Roster::long_silent(Time now) const {
  MachineSet found(states_.size());
  for_each_machine(detector_.silent(), [&](MachineId machine) {
    found[machine] = now - detector_.since(machine) >= expel_after_;
  });
  return found;
}

void Roster::review(Time now) {
  const MachineSet out_of_reach = detector_.silent() | stalls_.partners(final_, 0s, now);
  if (out_of_reach.none() && unreachable_.none() && has_majority()) return;
  MachineSet hopeless(states_.size());
  if (!expulsion_.is_quorum(live(), crashed_)) {
    majority_since_.reset();
    hopeless = long_silent(now) | stalls_.partners(final_, expel_after_, now);
  } else if (!has_majority()) {
    majority_since_ = now;
  }
  for_each_machine((out_of_reach ^ unreachable_) | (hopeless ^ cut_off_), [&](MachineId machine) {
    const MachineState away =
        hopeless[machine] ? MachineState::kCutOff : MachineState::kUnreachable;
    set_state(machine, out_of_reach[machine] ? away : MachineState::kLive);
  });
}

MachineSet Roster::suspects(Time now) const {
  return detector_.silent() | stalls_.involved(~live(), now);
}

Expulsion::Opinion Roster::opinion(Time now) const {
  Expulsion::Opinion opinion{crashed_, live(), suspects(now), MachineSet(states_.size())};
  if (has_majority() && *majority_since_ <= now - timing::kNewMajorityWait) {
    // The first complaint must wait for the others, which show the end that is at fault.
    const Time age = std::max(expel_after_, timing::kPairBound);
    opinion.overdue = long_silent(now) | stalls_.culprits(~opinion.live, age, now);
  }
  return opinion;
}

}  // namespace tidelock::protocol::cluster
