#include "simulator/move_checker.hpp"

#include "simulator/simulation.hpp"

namespace tidelock::simulator {

using namespace protocol::ensemble;
using protocol::MachineOffer;

MemberState state_by_the_rules(const Member& member) {
  std::map<Ending, std::uint32_t> count;
  for (const Attempt& attempt : member.attempts) count[attempt.ending] += attempt.excused ? 0 : 1;
  using enum Ending;
  if (count[kDone] > 0) return MemberState::kDone;
  if (count[kRunning] > 0) return MemberState::kRunning;
  const bool is_over =
      count[kMachine] + count[kKilled] + count[kStalled] + count[kSlow] > kBudgets.restarts ||
      count[kPrepare] + count[kProgram] + count[kCheck] > kBudgets.retries;
  return is_over ? MemberState::kFailed : MemberState::kWaiting;
}

void MoveChecker::started(const protocol::AttemptStart& start) {
  std::set<MachineId>& machines = runs_on_[start.id.member] = {};
  for (const SlotRun& run : start.slots) machines.insert(run.machine);
}

// A member gets one attempt beyond its budgets, unless it has failed so on another machine.
void MoveChecker::ended(std::uint32_t index, Member member, const protocol::AttemptResult& result) {
  const bool is_excused = std::exchange(member.attempts.back().excused, false);
  bool is_due = result.suspect && state_by_the_rules(member) == MemberState::kFailed;
  for (const Failure& each : failures_[index])
    is_due &= !each.is_excused && (each.cause != result.cause || each.suspect == result.suspect);
  require(is_excused == is_due, "member {} is wrongly {}", index, is_due ? "charged" : "excused");
  if (!result.suspect && result.cause != protocol::AttemptCause::kNone) return;
  for (const MachineId id : runs_on_.at(index)) failed_last_[id] = result.suspect.has_value();
  if (!result.suspect) return;
  member.attempts.back().excused = is_excused;
  member.attempts.push_back({.ending = member.attempts.back().ending});
  std::vector<Failure>& failures = failures_[index];
  failures.push_back({runs_on_.at(index), *result.suspect, result.cause, is_due,
                      state_by_the_rules(member) == MemberState::kFailed});
  failures.back().to_leave = to_leave(failures);
}

// After a stall or a failed check, it is one that has had a part in each such failure in a row.
MachineId MoveChecker::to_leave(const std::vector<Failure>& failures) {
  const Failure& last = failures.back();
  const auto is_in_each = [&](MachineId id) {
    for (auto each = failures.rbegin(); each != failures.rend() && each->cause == last.cause;
         ++each)
      if (!each->machines.contains(id)) return false;
    return true;
  };
  using enum protocol::AttemptCause;
  if ((last.cause != kStalled && last.cause != kCheck) || is_in_each(last.suspect))
    return last.suspect;
  const auto found = std::ranges::find_if(last.machines, is_in_each);
  return found == last.machines.end() ? last.suspect : *found;
}

// It gets the least doubtful machines that have enough slots between them.
std::set<MachineId> MoveChecker::forbidden(std::uint32_t index, std::uint32_t ranks,
                                           const std::vector<MachineOffer>& offers) const {
  const auto found = failures_.find(index);
  if (found == failures_.end()) return {};
  const std::vector<Failure>& failures = found->second;
  if (failures.size() < 2 && std::ranges::none_of(failures, &Failure::is_excused)) return {};
  enum Doubt : std::uint8_t {
    kNone,
    kAnotherFailed,
    kItFailed,
    kItFailedLast,
    kItWasExcused,
    kLastChance
  };
  std::vector<Doubt> doubts(offers.size());
  for (const auto& [id, failed] : failed_last_) doubts[id] = failed ? kAnotherFailed : kNone;
  for (const Failure& each : failures) {
    for (const MachineId id : each.machines) doubts[id] = kItFailed;
  }
  doubts[failures.back().to_leave] = kItFailedLast;
  for (const Failure& each : failures) {
    if (each.is_excused) doubts[each.to_leave] = kItWasExcused;
  }
  const Failure& last = failures.back();
  const auto is_alike = [&](const Failure& each) {
    return each.cause == last.cause && each.suspect == last.suspect;
  };
  if (last.leaves_no_budget || std::ranges::count_if(failures, is_alike) > 1)
    doubts[last.to_leave] = kLastChance;
  std::set<MachineId> needless;
  std::uint32_t slots = 0;
  for (const Doubt doubt :
       {kNone, kAnotherFailed, kItFailed, kItFailedLast, kItWasExcused, kLastChance}) {
    const bool has_enough = slots >= ranks;
    for (MachineId id = 0; id < offers.size(); ++id) {
      if (doubts[id] != doubt || offers[id].state == MachineOffer::State::kGone) continue;
      slots += offers[id].slots;
      if (has_enough) needless.insert(id);
    }
  }
  return needless;
}

}  // namespace tidelock::simulator
