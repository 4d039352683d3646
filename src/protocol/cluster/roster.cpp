// Deriving each machine's state, and this machine's opinion on expulsions.
#include "protocol/cluster/roster.hpp"

#include <bit>

namespace tidelock::protocol::cluster {

Roster::Roster(const Directory& directory, MachineId self, Detector& detector, const Stalls& stalls,
               const Views& views, Report report)
    : directory_(directory),
      self_(self),
      expel_after_(directory.start().expel_after),
      detector_(detector),
      stalls_(stalls),
      views_(views),
      report_(std::move(report)),
      states_(directory.machines(), MachineState::kLive),
      final_(states_.size()),
      crashed_(final_),
      unreachable_(final_),
      cut_off_(final_),
      resigned_(final_),
      forsaken_by_(final_) {}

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
  evicted_at_.erase(machine);
  set_state(machine, state);
}

MachineSet Roster::silent_for(Time age, Time now) const {
  MachineSet found(states_.size());
  for_each_machine(detector_.silent(), [&](MachineId machine) {
    found[machine] = now - detector_.since(machine) >= age;
  });
  return found;
}

void Roster::woke(Time slept, Time now) {
  sleeps_.erase(sleeps_.begin(), sleeps_.lower_bound(now - expel_after_));
  sleeps_[now] += slept;
}

bool Roster::has_just_been_stopped(Time now) const {
  return std::any_of(sleeps_.upper_bound(now - timing::kJustWoken), sleeps_.end(),
                     [](const auto& each) { return each.second >= timing::kLease / 2; });
}

// Only a sleep can explain that this machine has seen less of a silence. Those that have returned
// meanwhile first get time to be heard.
void Roster::note_cut_off_elsewhere(const MachineSet& machines, Time now) {
  if (sleeps_.empty() || now - sleeps_.rbegin()->first < timing::kSilenceLimit) return;
  for_each_machine(machines & detector_.silent(), [&](MachineId machine) {
    const Time since = detector_.since(machine);
    Time age = now - since;
    for (const auto& [end, length] : sleeps_) {
      if (end + timing::kSilenceLimit >= since) age += length;
    }
    if (age >= expel_after_) witnessed_[machine] = since;
  });
}

// Calls that fail at a cut-off leave votes and puts behind that cannot be recalled. So it is final,
// and comes only once those that have been silent for --expel-after leave no majority. A machine
// that was paused has seen less of the silence, and takes the others' word for it.
void Roster::review(Time now) {
  const MachineSet out_of_reach = detector_.silent() | stalls_.partners(final_, 0s, now);
  if (out_of_reach.none() && unreachable_.none() && has_majority()) return;
  if (has_resigned() || !views_.is_quorum(live(), crashed_)) {
    majority_since_.reset();
    MachineSet attested = forsaken_by_;
    for (const auto& [machine, since] : witnessed_) {
      if (since == detector_.since(machine)) attested.set(machine);
    }
    const MachineSet long_silent = silent_for(expel_after_, now) | (detector_.silent() & attested);
    if (long_silent.any() && !views_.is_quorum(~(final_ | long_silent), crashed_)) {
      note_resigned(self_);
    }
    if (has_resigned()) {
      const MachineSet hopeless = long_silent | stalls_.partners(final_, expel_after_, now);
      for_each_machine(hopeless - cut_off_, [&](MachineId machine) {
        detector_.give_up(machine, now);
        set_state(machine, MachineState::kCutOff);
      });
    }
  } else if (!has_majority()) {
    majority_since_ = now;
  }
  for_each_machine((out_of_reach ^ unreachable_) - cut_off_, [&](MachineId machine) {
    set_state(machine, out_of_reach[machine] ? MachineState::kUnreachable : MachineState::kLive);
  });
}

MachineSet Roster::suspects(Time now) const {
  return detector_.silent() | detector_.presumed(now) | stalls_.suspects(~live(), now) | resigned();
}

// One machine, or some of one named domain of several. No copy has its twin among such machines.
bool Roster::is_one_fault(const MachineSet& silent) const {
  if (silent.count() == 1) return true;
  const std::string& domain = directory_.machine(silent.find_first()).domain;
  MachineSet inside(silent.size());
  for_each_machine(~final_, [&](MachineId machine) {
    inside[machine] = directory_.machine(machine).domain == domain;
  });
  return !domain.empty() && silent.is_subset_of(inside) && !(inside | final_).all();
}

// The silent machines that need not be given --expel-after, since their ranks start again elsewhere
// and nothing that was saved goes with them. An eviction counts only if it cannot have got through.
MachineSet Roster::dispensable(Time now) const {
  MachineSet found =
      silent_for(timing::kEarlyExpelAfter - timing::kStampLag + timing::kUsualStampLag, now);
  if (found.none() || now < repairs_until_ || !is_one_fault(detector_.silent()))
    return found.reset();
  if (directory_.start().has_teams()) return found;
  for_each_machine(MachineSet(found), [&](MachineId machine) {
    const auto evicted = evicted_at_.find(machine);
    found[machine] = evicted != evicted_at_.end() &&
                     detector_.since(machine) <= evicted->second + 2 * timing::kStampLag;
  });
  return found;
}

Views::Opinion Roster::opinion(Time now) const {
  Views::Opinion opinion{crashed_, live(), suspects(now), MachineSet(states_.size())};
  // The lowest live machine may see things otherwise, so the others follow in widening waves.
  MachineSet lower = opinion.live - resigned_;
  lower.resize(self_);
  opinion.deference = static_cast<int>(std::bit_width(lower.count())) * views_.patience();
  if (has_had_majority(now - opinion.deference)) {
    // The first complaint must wait for the trials, which show the end that is at fault.
    const Time age = std::max(expel_after_, timing::kPairBound) + opinion.deference;
    opinion.overdue = silent_for(expel_after_ + opinion.deference, now) |
                      stalls_.culprits(~opinion.live | resigned_, age, now);
    if (lower.none()) opinion.overdue |= resigned();
    // The lowest may be too slow to find anybody silent, or have fallen silent itself.
    if (lower.count() <= 1) {
      const MachineSet early = dispensable(lower.none() ? now : now - timing::kProbeEvery);
      opinion.overdue |= early;
      opinion.is_in_haste = early.any();
    }
  }
  return opinion;
}

}  // namespace tidelock::protocol::cluster
