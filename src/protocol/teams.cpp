// What a machine does for teams beyond what it does for any attempt.
#include "base/format.hpp"
#include "protocol/checkpoint/pacer.hpp"
#include "protocol/ensemble/leaving.hpp"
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
  team_worlds_.insert(world);
  host_.write_team(team, teams_[team]);
  attempts_->team_started(world);
}

void Machine::team_ended(WorldId world, const AttemptResult& result) {
  const std::uint32_t team = AttemptId::of(directory_.world(world)).member;
  const bool is_done = result.cause == AttemptCause::kNone;
  teams_[team].stage = is_done ? Stage::kDone : Stage::kStarting;
  if (!is_done) lead_.unstarted.insert(team);
  team_worlds_.erase(world);
  for (const auto [from, to] : balancer_.take_move(world))
    attempts_->scheduler().rehome(team, from, to);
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

// A team that has begun to move may be between two tasks by now.
bool Machine::can_move(const LocalWorld& world) {
  return std::ranges::any_of(world.ranks, [&](const LocalRank& each) {
    return !each.finalized && (world.attempt.is_to_move || stores_.pacer().offers(each.rank));
  });
}

// Those for whose ranks on draining and slow machines there is room on good ones. Every machine
// deals the free slots out in the same order, so two do not count on the same. A team that is
// between attempts comes first, and then those on the worst machines.
std::set<WorldId> Machine::teams_to_move() {
  if (is_closing_) return team_worlds_;  // with a save, they lose less even if they must wait
  if (!lead_.unstarted.empty()) return {};
  std::uint64_t free = 0;
  for (const MachineOffer& offer : ask_membership(std::mem_fn(&Membership::offers)))
    free += offer.state == MachineOffer::State::kOpen ? offer.free_slots() : 0;
  if (free == 0) return {};
  std::vector<ensemble::Leaver> teams;
  for (const WorldId id : team_worlds_) {
    if (const auto here = worlds_.find(id); here != worlds_.end() && !can_move(here->second))
      continue;
    teams.push_back({.world = id});
    for (Rank rank = directory_.world(id).first; rank < directory_.world(id).end; ++rank)
      teams.back().count_rank_on(health(directory_.machine_of(rank)));
  }
  return has_errands() ? std::set<WorldId>{} : ensemble::deal_room(std::move(teams), free);
}

// Once some team is done, the others have their last tasks.
bool Machine::had_better_finish(const LocalAttempt& attempt) {
  if (is_closing_ || team_worlds_.size() + lead_.unstarted.size() == teams_.size()) return false;
  return ensemble::stays_to_finish(attempt.rate.seconds_left(steps_.last), health(self_),
                                   stores_.pacer().offered_bytes().value_or(0));
}

// A move is a kill right after the last saves. Returns the teams that may be killed now.
std::set<WorldId> Machine::choose_movers() {
  const bool any_offers =
      health(self_).summary() != Health::kGood &&
      std::ranges::any_of(worlds_, [this](const auto& each) { return can_move(each.second); });
  const std::set<WorldId> leavers = any_offers ? teams_to_move() : std::set<WorldId>{};
  // A save that is done while other teams start is still good a moment later.
  const bool is_settling =
      std::ranges::count(teams_, Stage::kStarting, &wire::TeamState::stage) > 0 || has_errands();
  std::set<WorldId> movers;
  for (auto& [id, world] : worlds_) {
    LocalAttempt& attempt = world.attempt;
    const bool is_to_move = (leavers.contains(id) || running() < attempt.ordered_until) &&
                            !had_better_finish(attempt) && !attempt.is_killed &&
                            !attempt.is_warned && can_move(world);
    attempt.is_to_move = is_to_move || (attempt.is_to_move && is_settling);
    if (is_to_move) movers.insert(id);
  }
  return movers;
}

void Machine::move_team(WorldId id) {
  const Health own = health(self_).summary();
  const char* why = own == Health::kDraining ? "draining"
                    : own == Health::kGood   ? "crowded"
                                             : "slow";
  doom_attempt(id,
               {.cause = own == Health::kDraining ? AttemptCause::kDrained : AttemptCause::kSlow,
                .reason = formatted("{} is {}", directory_.machine(self_).name, why)});
}

void Machine::note_progress(Rank rank) {
  const auto world = worlds_.find(directory_.world_of(rank));
  // It leaves with this machine's next report, and so with its end at the latest.
  if (has_teams() && world != worlds_.end())
    world->second.progress.attempt.result.progressed = true;
}

void Machine::stop_teams() { tell_membership(&Membership::stop_teams); }

}  // namespace tidelock::protocol
