#include "protocol/ensemble/scheduler.hpp"

#include <algorithm>

#include "base/format.hpp"
#include "protocol/ensemble/placement.hpp"

namespace tidelock::protocol::ensemble {
namespace {

// While so many wait for other machines, a bad one draws no further members.
constexpr std::size_t kMostPassedOver = 16;

// It may have one, or one more after each --retry-failed.
const Attempt* excused_attempt(const Member& member) {
  const auto found = std::ranges::find_if(member.attempts, [&](const Attempt& each) {
    return each.excused && each.number > member.forgiven;
  });
  return found == member.attempts.end() ? nullptr : &*found;
}

}  // namespace

Scheduler::Scheduler(History history, bool leave_slow, Host& host)
    : history_(std::move(history)), leave_slow_(leave_slow), host_(host) {
  for (std::uint32_t index = 0; index < history_.members.size(); ++index) {
    if (history_.members[index].listed) file_member(index);
  }
  done_before_ = tally_.done;
}

void Scheduler::file_member(std::uint32_t index) {
  const MemberState state = history_.members[index].state();
  waiting_.erase(index);
  running_.erase(index);
  if (state == MemberState::kWaiting) waiting_.insert(index);
  if (state == MemberState::kRunning) running_.insert(index);
  if (state == MemberState::kDone) ++tally_.done;
  if (state == MemberState::kFailed) ++tally_.failed;
  tally_.waiting = waiting_.size();
  tally_.running = running_.size();
}

void Scheduler::note(std::uint32_t index, const Attempt& attempt) {
  Member& member = history_.members.at(index);
  member.note(attempt, history_.runs.back().budgets);
  file_member(index);
  if (is_leading_) host_.record(member);
}

void Scheduler::started(const AttemptStart& start) {
  Attempt attempt{
      .number = start.id.number, .run = history_.runs.back().number, .start = host_.date()};
  std::set<MachineId> machines;
  for (const SlotRun& run : start.slots) {
    if (machines.insert(run.machine).second)
      attempt.hosts.push_back(host_.machine_name(run.machine));
  }
  if (has_teams()) {
    homes_[start.id.member] = start.slots;
  } else {
    suspicion_.started(start.id.member, std::move(machines));
  }
  note(start.id.member, attempt);
}

void Scheduler::ended(AttemptId id, const AttemptResult& result) {
  if (has_teams()) return team_ended(id, result);
  Member& member = history_.members.at(id.member);
  if (result.prepared) member.prepared = id.number;
  const bool is_excused =
      member.is_at_limit(ending_for(result.cause), history_.runs.back().budgets) &&
      suspicion_.may_be_machines_fault(id.member, result) && excused_attempt(member) == nullptr;
  unrunnable_ = result.cause == AttemptCause::kUnrunnable ? result.reason : "";
  note(id.member, {.number = id.number,
                   .end = host_.date(),
                   .ending = ending_for(result.cause),
                   .reason = result.reason,
                   .excused = is_excused});
  suspicion_.ended(id.member, result, is_excused,
                   member.is_at_limit(ending_for(result.cause), history_.runs.back().budgets));
  time_used_ += member.attempts.back().end - member.attempts.back().start;
}

void Scheduler::set_leading(bool leading) {
  if (!std::exchange(is_leading_, leading) && leading) host_.record_all(history_);
}

// An excuse stays spent in later runs. So a member that had yet to move must still do so, and one
// that was stopped elsewhere keeps off the machines that it had left.
void Scheduler::recall_excuse(std::uint32_t index, std::size_t machines) {
  const Member& member = history_.members[index];
  const Attempt* excused = excused_attempt(member);
  const std::uint32_t run = history_.runs.back().number;
  if (excused == nullptr || excused->run == run) return;
  std::set<std::string> hosts;
  const Attempt* last = excused;
  for (const Attempt& each : member.attempts) {
    if (each.number < excused->number || each.run == run || each.hosts.empty()) continue;
    hosts.insert(each.hosts.begin(), each.hosts.end());
    last = &each;
  }
  if (last != excused) {
    if (last->ending != ensemble::Ending::kStopped) return;
    for (const std::string& host : last->hosts) hosts.erase(host);
  }
  Suspicion::Machines unwanted;
  for (MachineId id = 0; id < machines; ++id) {
    if (hosts.contains(host_.machine_name(id))) unwanted.insert(id);
  }
  suspicion_.inherit(index, unwanted);
}

std::vector<AttemptStart> Scheduler::next(const std::vector<MachineOffer>& offers) {
  if (waiting_.empty() || !host_.folder_trouble().empty()) return {};
  if (has_teams()) return next_teams(offers);
  std::vector<MachineOffer> left = offers;
  std::vector<AttemptStart> starts;
  std::uint64_t good_slots = 0;
  for (const MachineOffer& offer : offers) {
    using enum MachineOffer::State;
    if (offer.state == kOpen || offer.state == kAway) good_slots += offer.slots;
  }
  const bool may_use_slow = !leave_slow_ || good_slots < history_.model.ranks;
  std::size_t passed_over = 0;
  for (const std::uint32_t index : waiting_) {
    if (host_.is_held(index)) continue;
    recall_excuse(index, offers.size());
    const auto unwanted = suspicion_.to_avoid(index);
    std::vector<SlotRun> slots =
        take_slots_avoiding(unwanted, left, history_.model.ranks, may_use_slow);
    if (slots.empty() && (unwanted.empty() || ++passed_over == kMostPassedOver)) break;
    if (slots.empty()) continue;
    starts.push_back({{index, history_.members[index].last_number() + 1}, std::move(slots)});
  }
  return starts;
}

auto Scheduler::ending(const std::vector<MachineOffer>& offers) -> std::optional<Ending> {
  if (has_teams()) return end_of_wait();
  if (const std::string trouble = host_.folder_trouble(); !trouble.empty())
    return Ending{kUnfinishedStatus, trouble};
  if (!host_.has_recorded_all()) return std::nullopt;
  if (tally_.left() == 0) return Ending{tally_.status(), ""};
  if (std::ranges::all_of(waiting_, [this](auto index) { return host_.is_held(index); }))
    return Ending{kUnfinishedStatus, "only members that were held back are left, for the next run"};
  std::uint64_t slots = 0;
  for (const MachineOffer& offer : offers) {
    if (offer.state != MachineOffer::State::kGone) slots += offer.slots;
  }
  if (slots >= history_.model.ranks) return std::nullopt;
  if (!unrunnable_.empty() && tally_.done == done_before_)
    return Ending{kUnrunnableStatus, unrunnable_};
  if (slots == 0) return Ending{kUnfinishedStatus, "no machine is left to run members"};
  return Ending{kUnfinishedStatus, formatted("a member needs {} slots, and the run has {} left",
                                             history_.model.ranks, slots)};
}

std::optional<Time> Scheduler::time_left() const {
  if (tally_.done == done_before_ || running_.empty()) return std::nullopt;
  const Date each = time_used_ / (tally_.done - done_before_);
  std::vector<Date> free_in;
  free_in.reserve(running_.size());
  for (const std::uint32_t index : running_) {
    const Date start = history_.members[index].attempts.back().start;
    free_in.push_back(std::max<Date>(start + each - host_.date(), 0));
  }
  std::ranges::sort(free_in);
  // The members take those places in turn.
  const std::size_t last = tally_.left() - 1;
  return std::chrono::milliseconds(free_in[last % free_in.size()] +
                                   each * static_cast<Date>(last / free_in.size()));
}

}  // namespace tidelock::protocol::ensemble
