// The rules in which teams differ from the members of an ensemble. See docs/teams.md.
#include <algorithm>

#include "base/format.hpp"
#include "protocol/ensemble/placement.hpp"
#include "protocol/ensemble/scheduler.hpp"
#include "protocol/timing.hpp"

namespace tidelock::protocol::ensemble {
namespace {

History history_of(const Teams& teams) {
  History history{.model = {.ranks = teams.size},
                  .runs = {{.budgets = {.restarts = teams.max_restarts}}}};
  for (std::uint32_t team = 0; team < teams.count; ++team)
    history.members.push_back({.name = std::to_string(team)});
  return history;
}

}  // namespace

Scheduler::Scheduler(const Teams& teams, Host& host) : Scheduler(history_of(teams), false, host) {
  homes_.resize(teams.count);
}

// A team's history has only the attempts that still count against it, and its latest.
void Scheduler::team_ended(AttemptId id, const AttemptResult& result) {
  Member& team = history_.members.at(id.member);
  if (result.forgives_earlier()) team.forgiven = id.number - 1;
  if (result.cause == AttemptCause::kMachine) team.forgiven = id.number;
  note(id.member, {.number = id.number,
                   .ending = ending_for(result.cause),
                   .reason = result.reason,
                   .excused = result.is_excused()});
  std::erase_if(team.attempts, [&](const Attempt& each) {
    return each.number < id.number && (each.number <= team.forgiven || each.excused);
  });
  last_end_ = host_.date();
  if (!team.failed || failure_) return;
  const std::uint32_t limit = history_.runs.back().budgets.restarts;
  const std::string how =
      result.cause == AttemptCause::kProgram
          ? "failed"
          : formatted("was killed more than {} time{} in a row (--max-restarts)", limit,
                      limit == 1 ? "" : "s");
  failure_ = {result.status, formatted("team {} {}: {}", id.member, how, result.reason)};
}

void Scheduler::rehome(std::uint32_t team, MachineId from, MachineId to) {
  for (SlotRun& run : homes_.at(team)) {
    if (run.machine == from) run.machine = to;
  }
  relieved_.insert({from, to});
}

// A first attempt starts with the job.
std::vector<AttemptStart> Scheduler::next_teams(std::vector<MachineOffer> offers) const {
  std::vector<AttemptStart> starts;
  std::vector<std::vector<SlotRun>> homes;
  for (const std::uint32_t index : waiting_) {
    const Member& team = history_.members[index];
    if (team.attempts.empty() || failure_) continue;
    starts.push_back({{index, team.last_number() + 1}});
    homes.push_back(homes_[index]);
    for (SlotRun& run : homes.back()) {
      if (offers[run.machine].state == MachineOffer::State::kSlow) run.machine = kMostMachines;
    }
  }
  // If they can, lost ranks undo no move, and keep off machines that seem good only while empty.
  std::vector<MachineOffer> best = offers;
  for (MachineId id = 0; id < best.size(); ++id) {
    if (best[id].was_slow || best[id].state == MachineOffer::State::kSlow ||
        (relieved_.contains(id) && !best[id].is_empty()))
      best[id].state = MachineOffer::State::kAway;
  }
  std::vector<std::vector<SlotRun>> slots = take_slots_again(homes, best);
  if (std::ranges::any_of(slots, &std::vector<SlotRun>::empty))
    slots = take_slots_again(homes, offers);
  for (std::size_t i = 0; i < starts.size(); ++i) starts[i].slots = std::move(slots[i]);
  std::erase_if(starts, [](const AttemptStart& start) { return start.slots.empty(); });
  return starts;
}

// Once all are done, the job ends as any other does.
auto Scheduler::end_of_wait() const -> std::optional<Ending> {
  if (waiting_.empty() || std::chrono::milliseconds(host_.date() - last_end_) < timing::kTeamWait)
    return std::nullopt;
  return Ending{
      kUnfinishedStatus,
      formatted("no team could run for {} minutes: {} of {} are not done, and each needs "
                "{} free slots",
                timing::kTeamWait / 1min, waiting_.size(), homes_.size(), history_.model.ranks)};
}

}  // namespace tidelock::protocol::ensemble
