// Deriving each machine's state, and this machine's opinion on expulsions.
#include "protocol/cluster/roster.hpp"

#include <bit>

#include "base/invariant.hpp"

namespace tidelock::protocol::cluster {

// The lowest may be too slow to find anybody silent, or have fallen silent itself.
constexpr std::size_t kJudges = 2;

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
      forsaken_by_(final_),
      blamed_(final_) {}

void Roster::set_state(MachineId machine, MachineState state) {
  if (states_[machine] == state) return;
  invariant(!is_final(states_[machine]) && (!cut_off_[machine] || is_final(state)),
            "no machine returns that has failed or been cut off");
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
  if (slept >= timing::kLease) stirred_at_ = now;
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

// A machine whose paths have healed passes its trials before all its links have recovered. For that
// moment the blame may fall on the other end of one, which is long overdue.
void Roster::follow_blame(Time now) {
  const MachineSet before = std::exchange(blamed_, stuck(0s, now));
  if (before != blamed_ && (blamed_ - before).intersects(stuck(timing::kPairBound, now)))
    blame_moved_at_ = now;
}

// Calls that fail at a cut-off leave votes and puts behind that cannot be recalled. So it is final,
// and comes only once those that have been silent for --expel-after leave no majority. A machine
// that was paused has seen less of the silence, and takes the others' word for it.
void Roster::review(Time now) {
  follow_blame(now);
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
    if (!out_of_reach[machine]) stirred_at_ = now;
    set_state(machine, out_of_reach[machine] ? MachineState::kUnreachable : MachineState::kLive);
  });
}

// The sick machine may be the one that proposes, and the last to hear how the trials went.
MachineSet Roster::suspects(Time now) const {
  return detector_.silent() | detector_.presumed(now) | resigned() |
         stalls_.suspects(~live(), timing::kStallTried, now);
}

bool Roster::is_one_fault(const MachineSet& machines) const {
  if (machines.count() <= 1) return true;
  const std::string& domain = directory_.machine(machines.find_first()).domain;
  MachineSet inside(machines.size());
  for (MachineId id = 0; id < inside.size(); ++id)
    inside[id] = directory_.machine(id).domain == domain;
  return !domain.empty() && machines.is_subset_of(inside) && !(inside | final_).all();
}

std::optional<StakeCount> Roster::count_stakes(Time now) const {
  const MachineSet doubtful = quiet(now) | stalls_.involved(final_, now);
  if (doubtful.none()) return std::nullopt;
  return StakeCount(doubtful, ~live() | stuck(0s, now));
}

// One more than those that propose, since the next may take itself for one.
std::vector<MachineId> Roster::judges(Time now) const {
  const MachineSet unfit = suspects(now);
  std::vector<MachineId> found;
  std::size_t fit = 0;
  for_each_machine(live() - resigned_, [&](MachineId machine) {
    if (fit > kJudges) return;
    found.push_back(machine);
    fit += unfit[machine] ? 0 : 1;
  });
  return found;
}

// A machine that can be heard but cannot hear takes all the others for absent.
void Roster::note_stakes(MachineId from, const Stakes& stakes, Time now) {
  if (!detector_.silent()[from]) last_copies_.note(from, stakes, now);
}

bool Roster::may_have_last_copy(MachineId machine, Time heard_within, Time now) const {
  const MachineSet present = live() - detector_.unheard_for(heard_within, now) - stuck(0s, now);
  return last_copies_.may_be_on(machine, present, now);
}

// Unless its ranks start again elsewhere. An eviction counts only if it cannot have got through.
bool Roster::is_awaited_by_ranks(MachineId machine) const {
  if (directory_.start().has_teams()) return false;
  const auto evicted = evicted_at_.find(machine);
  return evicted == evicted_at_.end() ||
         detector_.since(machine) > evicted->second + 2 * timing::kStampLag;
}

// The silent machines that need not be given --expel-after. Whatever one holds must also be on a
// machine that has been heard since it was found silent.
//
// Machines that were cut off together return one by one, and a suspension joins the cuts on both
// its sides. So the time begins again with each return, and when this machine wakes.
MachineSet Roster::dispensable(Time delay, Time now) const {
  constexpr Time kFoundAfter = timing::kSilenceLimit - timing::kStampLag;
  constexpr Time kDueAfter = timing::kEarlyExpelAfter - timing::kStampLag + timing::kUsualStampLag;
  MachineSet found(states_.size());
  MachineSet seated = detector_.silent();
  for_each_machine(detector_.silent(), [&](MachineId machine) {
    seated[machine] = directory_.has_joined(machine) && !directory_.is_aside(machine);
    const Time age = now - std::max(detector_.since(machine), stirred_at_);
    found[machine] =
        age >= kDueAfter + delay && !is_awaited_by_ranks(machine) &&
        !may_have_last_copy(machine, std::min(age - kFoundAfter, timing::kHarmless), now);
  });
  return is_one_fault(seated) ? found : found.reset();
}

Views::Opinion Roster::opinion(bool knows_stakes, Time now) const {
  Views::Opinion opinion{crashed_, live(), suspects(now), MachineSet(states_.size())};
  // The lowest live machine may see things otherwise, so the others follow in widening waves.
  MachineSet lower = opinion.live - resigned_;
  lower.resize(self_);
  opinion.deference = static_cast<int>(std::bit_width(lower.count())) * views_.patience();
  if (!has_had_majority(now - opinion.deference)) return opinion;
  opinion.overdue = silent_for(expel_after_ + opinion.deference, now);
  if (lower.none()) opinion.overdue |= resigned();
  // The first complaint must wait for the trials, which show the end that is at fault.
  const Time age = std::max(expel_after_, timing::kPairBound) + opinion.deference;
  // A last copy may never get out, and must not hold the job up for ever.
  if (const Time limit = directory_.start().hold_limit; limit != 0s)
    opinion.overdue |= stuck(age + limit, now);

  lower.resize(states_.size());
  if (!knows_stakes || (lower - opinion.suspects).count() >= kJudges) return opinion;
  for_each_machine(stuck(age, now), [&](MachineId machine) {
    opinion.overdue[machine] |= now - blame_moved_at_ >= timing::kNewMajorityWait &&
                                !may_have_last_copy(machine, timing::kHarmless, now);
  });
  const MachineSet early = dispensable(lower.none() ? 0s : timing::kProbeEvery, now);
  opinion.overdue |= early;
  opinion.is_in_haste = early.any();
  return opinion;
}

}  // namespace tidelock::protocol::cluster
