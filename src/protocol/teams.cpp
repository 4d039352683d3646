// What a machine does for teams beyond what it does for any attempt.
#include "protocol/machine.hpp"

namespace tidelock::protocol {
namespace {

using Stage = wire::TeamState::Stage;

constexpr Time kForeseeEvery = 500ms;

}  // namespace

void Machine::team_started(WorldId world) {
  const auto [team, number] = AttemptId::of(directory_.world(world));
  teams_[team] = {number, Stage::kRunning, teams_[team].stage == Stage::kWaiting};
  lead_.unstarted.erase(team);
  host_.write_team(team, teams_[team]);
  attempts_->team_started(world);
}

void Machine::team_ended(WorldId world, const AttemptResult& result) {
  const std::uint32_t team = AttemptId::of(directory_.world(world)).member;
  const bool is_done = result.cause == AttemptCause::kNone;
  teams_[team].stage = is_done ? Stage::kDone : Stage::kStarting;
  if (!is_done) lead_.unstarted.insert(team);
  lead_.foresee_at = running();
  host_.write_team(team, teams_[team]);
  attempts_->team_ended(world, result);
}

// `starts` has all for which the scheduler has found slots.
void Machine::note_waiting_teams(const std::vector<AttemptStart>& starts) {
  std::set<std::uint32_t> waiting = lead_.unstarted;
  for (const AttemptStart& start : starts) waiting.erase(start.id.member);
  for (const std::uint32_t team : waiting) {
    if (std::exchange(teams_[team].stage, Stage::kWaiting) == Stage::kWaiting) continue;
    host_.write_team(team, teams_[team]);
    attempts_->team_waits(team);
  }
}

// Ranks here may take over the task of a team that waits. They need no word from the leader for
// that, since every copy of the scheduler gives the same answer.
void Machine::foresee_waits() {
  if (lead_.unstarted.empty() || running() < lead_.foresee_at) return;
  const auto offers = ask_membership(std::mem_fn(&Membership::offers));
  if (has_errands()) return;
  lead_.foresee_at = running() + kForeseeEvery;
  note_waiting_teams(attempts_->scheduler().next(offers));
}

void Machine::note_progress(Rank rank) {
  const auto world = worlds_.find(directory_.world_of(rank));
  // It leaves with this machine's next report, and so with its end at the latest.
  if (has_teams() && world != worlds_.end())
    world->second.progress.attempt.result.progressed = true;
}

void Machine::stop_teams() { tell_membership(&Membership::stop_teams); }

}  // namespace tidelock::protocol
