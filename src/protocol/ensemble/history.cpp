#include "protocol/ensemble/history.hpp"

#include <algorithm>
#include <array>
#include <map>
#include <utility>

namespace tidelock::protocol::ensemble {
namespace {

constexpr std::array<std::string_view, 11> kEndings{"running", "done",    "machine", "killed",
                                                    "stalled", "drained", "slow",    "stopped",
                                                    "prepare", "program", "check"};

using Budget = std::uint32_t Budgets::*;

// Null if it uses neither.
Budget budget_for(Ending ending) {
  switch (ending) {
    case Ending::kMachine:
    case Ending::kKilled:
    case Ending::kStalled:
    case Ending::kSlow:
      return &Budgets::restarts;
    case Ending::kPrepare:
    case Ending::kProgram:
    case Ending::kCheck:
      return &Budgets::retries;
    default:
      return nullptr;
  }
}

Date earliest(Date a, Date b) { return a == 0 || b == 0 ? a + b : std::min(a, b); }

}  // namespace

std::string_view name_of(Ending ending) { return kEndings.at(static_cast<std::size_t>(ending)); }

std::optional<Ending> ending_named(std::string_view name) {
  const auto* found = std::ranges::find(kEndings, name);
  if (found == kEndings.end()) return std::nullopt;
  return static_cast<Ending>(found - kEndings.begin());
}

Ending ending_for(AttemptCause cause) {
  constexpr std::array<std::pair<AttemptCause, Ending>, 11> kPairs{
      {{AttemptCause::kNone, Ending::kDone},
       {AttemptCause::kCheck, Ending::kCheck},
       {AttemptCause::kProgram, Ending::kProgram},
       {AttemptCause::kPrepare, Ending::kPrepare},
       {AttemptCause::kKilled, Ending::kKilled},
       {AttemptCause::kStalled, Ending::kStalled},
       {AttemptCause::kSlow, Ending::kSlow},
       {AttemptCause::kMachine, Ending::kMachine},
       {AttemptCause::kDrained, Ending::kDrained},
       {AttemptCause::kStopped, Ending::kStopped},
       {AttemptCause::kUnrunnable, Ending::kStopped}}};
  return std::ranges::find(kPairs, cause, &std::pair<AttemptCause, Ending>::first)->second;
}

std::string_view name_of(MemberState state) {
  constexpr std::array kNames{"waiting", "running", "done", "failed"};
  return kNames.at(static_cast<std::size_t>(state));
}

MemberState Member::state() const {
  if (std::ranges::count(attempts, Ending::kDone, &Attempt::ending) > 0) return MemberState::kDone;
  if (failed) return MemberState::kFailed;
  const bool runs = !attempts.empty() && attempts.back().ending == Ending::kRunning;
  return runs ? MemberState::kRunning : MemberState::kWaiting;
}

bool Member::is_at_limit(Ending ending, const Budgets& budgets) const {
  const Budget budget = budget_for(ending);
  const auto used = std::ranges::count_if(attempts, [&](const Attempt& each) {
    return each.number > forgiven && !each.excused && budget_for(each.ending) == budget;
  });
  return budget != nullptr && std::cmp_greater_equal(used, budgets.*budget);
}

// A machine that wakes from a freeze dates what it missed by when it hears of it.
bool Member::note(const Attempt& attempt, const Budgets& budgets) {
  const bool is_one_too_many =
      attempt.number > forgiven && !attempt.excused && is_at_limit(attempt.ending, budgets);
  const auto known = std::ranges::lower_bound(attempts, attempt.number, {}, &Attempt::number);
  if (known == attempts.end() || known->number != attempt.number) {
    attempts.insert(known, attempt);
  } else {
    known->start = earliest(known->start, attempt.start);
    if (attempt.ending == Ending::kRunning) return false;
    known->end = std::max(earliest(known->end, attempt.end), known->start);
    if (known->ending != Ending::kRunning) return false;
    known->ending = attempt.ending;
    known->reason = attempt.reason;
    known->excused = attempt.excused;
  }
  failed = failed || is_one_too_many;
  return true;
}

Tally History::tally() const {
  std::array<std::uint32_t, 4> counts{};
  for (const Member& member : members) {
    if (member.listed) ++counts.at(static_cast<std::size_t>(member.state()));
  }
  return {counts[0], counts[1], counts[2], counts[3]};
}

void History::close_attempts() {
  for (Member& member : members) {
    for (Attempt& attempt : member.attempts) {
      if (attempt.ending != Ending::kRunning) continue;
      attempt.ending = Ending::kStopped;
      attempt.reason = "its run ended";
      if (attempt.start != 0) attempt.end = std::max(attempt.start, runs.back().end);
    }
  }
}

void History::begin_run(const Run& run, const std::vector<std::string>& names, bool retry_failed) {
  std::map<std::string, Member> earlier;
  for (const Member& member : std::exchange(members, {})) earlier.emplace(member.name, member);
  for (const std::string& name : names) {
    auto known = earlier.extract(name);
    Member& member = members.emplace_back(known ? std::move(known.mapped()) : Member{name});
    member.listed = true;
    if (retry_failed && std::exchange(member.failed, false)) member.forgiven = member.last_number();
  }
  for (auto& [name, member] : earlier) {
    member.listed = false;
    if (!member.attempts.empty()) members.push_back(std::move(member));
  }
  runs.push_back(run);
}

}  // namespace tidelock::protocol::ensemble
