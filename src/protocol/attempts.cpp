// How a machine takes attempts through their steps, and how it leads their scheduling.
#include <csignal>
#include <cstring>

#include "base/format.hpp"
#include "protocol/checkpoint/pacer.hpp"
#include "protocol/machine.hpp"

namespace tidelock::protocol {
namespace {

AttemptCause cause_of(AttemptStep step, const Verdict& failure, bool is_team) {
  if (step == AttemptStep::kPrepare) return AttemptCause::kPrepare;
  if (step == AttemptStep::kCheck || is_team) return AttemptCause::kCheck;
  const bool was_killed = failure.status == 128 + SIGKILL || failure.status == 128 + SIGTERM;
  return was_killed ? AttemptCause::kKilled : AttemptCause::kProgram;
}

}  // namespace

void Machine::attempt_added(WorldId id) {
  const WorldEntry& entry = directory_.world(id);
  AttemptStart start{AttemptId::of(entry)};
  for (Rank rank = entry.first; rank < entry.end; ++rank)
    add_place(start.slots, directory_.place_of(rank));
  attempts_->scheduler().started(start);
  if (has_teams()) team_started(id);
  lead_.asked.erase(entry.token);
  ++lead_.running;
  lead_.is_due = true;
  if (!worlds_.contains(id)) return host_.world_started(id);
  worlds_.at(id).attempt.stage = LocalAttempt::Stage::kBeforeRanks;
  attempts_->begin_attempt(id);
  attempts_due_.insert(id);
  if (is_first_machine_of(id) && !has_teams()) run_step(worlds_.at(id), AttemptStep::kPrepare);
}

void Machine::attempt_ended(WorldId world, const AttemptResult& result) {
  post([=, this] {
    attempts_->scheduler().ended(AttemptId::of(directory_.world(world)), result);
    if (has_teams()) note_expelled_ranks(world);
    if (has_teams()) team_ended(world, result);
    if (!has_teams() && result.cause == AttemptCause::kNone) stores_.review_names();
    using enum wire::WorldFate;
    host_.write_world_fate(world, result.cause == AttemptCause::kNone ? kSucceeded : kFailed);
    if (result.cause == AttemptCause::kKilled || result.cause == AttemptCause::kStalled)
      stores_.pacer().note_setback(1 / static_cast<double>(lead_.running), running());
    --lead_.running;
    lead_.is_due = true;
    if (const auto failure = attempts_->scheduler().failure())
      abort_job({failure->status, failure->reason});
  });
}

// To other ranks, a team is done once its own have ended well. Its background steps use none of its
// names, and may last as long as the job.
void Machine::attempt_changed(WorldId world) {
  post([=, this] {
    attempts_due_.insert(world);
    if (!has_teams()) return;
    const auto state =
        ask_membership([&](const Membership& all) { return all.attempt_state(world); });
    if (!state || !state->progress.has(AttemptProgress::kPassed)) return;
    const auto [team, number] = AttemptId::of(directory_.world(world));
    host_.write_team(team, {number, wire::TeamState::Stage::kDone});
  });
}

void Machine::announce_member_order(std::uint32_t member, std::uint32_t order) {
  tell_membership(&Membership::announce_member_order, member, order);
}

void Machine::member_ordered(std::uint32_t member, std::uint32_t order) {
  if (is_ensemble()) post([=, this] { attempts_->scheduler().member_ordered(member, order); });
}

bool Machine::is_first_machine_of(WorldId world) const {
  return directory_.is_on(directory_.world(world).first, self_);
}

void Machine::note_in_attempt(LocalWorld& world, const AttemptProgress& more) {
  world.progress.attempt.merge(more);
  announce_progress(world);
}

// No error handler excuses this, and neither does MPI_Finalize.
void Machine::note_killed_rank(LocalWorld& world, Rank rank, int signal) {
  const std::optional<AttemptState> state = state_of_attempt(world);
  if (!state || state->is_aborted) return;
  const std::string why = formatted("rank {} on {} was killed by signal {} ({})",
                                    number_of(directory_.world_rank_of(rank)),
                                    directory_.machine(self_).name, signal, strsignal(signal));
  // Without a status, so that the world's verdict counts if it has a reason of its own.
  const AttemptProgress flaw{{.cause = AttemptCause::kProgram, .reason = why, .suspect = self_},
                             AttemptProgress::kFlawed};
  const AttemptProgress doom{
      {.cause = AttemptCause::kKilled, .status = 128 + SIGKILL, .reason = why, .suspect = self_},
      AttemptProgress::kDoomed};
  note_in_attempt(world, signal == SIGKILL ? doom : flaw);
}

// Only the other end of a cut may have noticed it, as the host of a mirrored window does.
void Machine::note_lost_contact(LocalWorld& world) {
  if (!is_ensemble()) return;
  note_in_attempt(world,
                  {{.cause = AttemptCause::kStalled,
                    .reason = formatted("a rank on {} lost a lock, or contact with a machine",
                                        directory_.machine(self_).name)}});
}

bool Machine::may_pass(WorldId id) {
  const std::optional<AttemptState> state = state_of_attempt(worlds_.at(id));
  return state && !state->has_failed && !state->may_be_cut_short;
}

bool Machine::any_attempt_has_ranks() {
  return ask_membership(std::mem_fn(&Membership::any_attempt_has_ranks));
}

// Ranks that have all ended by themselves have not been cut short, but their output may hang. And
// what stops a host may be why they ended.
void Machine::stop_attempt(WorldId id, AttemptCause cause, const std::string& why) {
  LocalWorld& world = worlds_.at(id);
  const std::optional<AttemptState> state = state_of_attempt(world);
  if (!state || state->progress.has(AttemptProgress::kWarned)) return;
  if (cause == AttemptCause::kSlow) {
    std::uint64_t slots = 0;
    for (MachineId other = 0; other < peers_.size(); ++other) {
      if (!is_parted(peers_[other].state) && !health(other).draining && !health(other).slowness)
        slots += directory_.machine(other).slots;
    }
    if (slots < directory_.world(id).end - directory_.world(id).first)
      return;  // it has nowhere to go
  }
  const bool has_run = state->verdict && std::ranges::all_of(world.ranks, &LocalRank::ended);
  const bool is_moot = state->is_aborted || (has_run && cause != AttemptCause::kStalled);
  if (is_moot && cause < AttemptCause::kStopped && world.attempt.step != AttemptStep::kCheck)
    return;
  note_in_attempt(
      world, {{.cause = cause, .status = 128 + SIGTERM, .reason = why}, AttemptProgress::kWarned});
}

void Machine::run_step(LocalWorld& world, AttemptStep step) {
  world.attempt.step = step;
  attempts_->run_step(world.progress.world, step);
}

void Machine::step_ended(WorldId id, const Verdict& verdict) {
  LocalWorld& world = worlds_.at(id);
  attempts_due_.insert(id);
  const AttemptStep step = std::exchange(world.attempt.step, std::nullopt).value();
  if (verdict.status != 0) {
    // After a machine's ranks, those of another may still be saving.
    note_in_attempt(world, {{.cause = cause_of(step, verdict, has_teams()),
                             .status = verdict.status,
                             .reason = verdict.reason,
                             .suspect = self_},
                            step == AttemptStep::kCollect ? AttemptProgress::kFlawed
                                                          : AttemptProgress::kDoomed});
  } else if (step == AttemptStep::kPrepare) {
    note_in_attempt(world, {{.prepared = true}});
  } else if (step == AttemptStep::kCheck) {
    world.progress.attempt.flags |= AttemptProgress::kPassed;  // it leaves with this machine's end
  }
}

std::optional<AttemptState> Machine::state_of_attempt(const LocalWorld& world) {
  return ask_membership(
      [&](const Membership& membership) { return membership.attempt_state(world.progress.world); });
}

void Machine::follow_attempts() {
  if (!lead_.has_left && ask_membership(std::mem_fn(&Membership::is_out))) leave_ensemble();
  // An expelled machine leaves once its attempts have ended, and its host may then join again.
  const auto goes_on = [this](const Membership& all) {
    return all.is_running() || (has_teams() && all.is_expelled());
  };
  if (!ask_membership(goes_on)) return;
  for (const WorldId id : std::exchange(attempts_due_, {})) {
    if (!worlds_.contains(id)) continue;
    LocalWorld& world = worlds_.at(id);
    for (bool moves = true; moves && world.attempt.stage != LocalAttempt::Stage::kOver;) {
      const std::optional<AttemptState> state = state_of_attempt(world);
      if (state) interrupt_attempt(world, *state);
      moves = state && !world.attempt.step && advance_attempt(world, *state);
    }
  }
  if (lead_.is_due && !lead_.has_left) lead();
}

// Ranks often print why they abort, so one that is a little behind gets a moment.
void Machine::interrupt_attempt(LocalWorld& world, const AttemptState& state) {
  LocalAttempt& attempt = world.attempt;
  const bool is_warned = state.progress.has(AttemptProgress::kWarned);
  if (is_warned && !std::exchange(attempt.is_warned, true)) {
    for (LocalRank& rank : world.ranks) rank.dismissed |= !rank.ended;
    attempts_->warn_attempt(world.progress.world, state.progress.result.cause);
  }
  const bool may_fail_calls = std::ranges::any_of(world.ranks, [&](const LocalRank& rank) {
    return rank.paused || (has_teams() && rank.pauses > 0 && !state.is_aborted);
  });
  if (may_fail_calls && state.progress.result.cause < AttemptCause::kStalled)
    note_in_attempt(world, {{.cause = AttemptCause::kStalled, .reason = "a rank was paused"}});
  if (!state.is_aborted) return;
  if (!attempt.aborted_at) attempt.aborted_at = running();
  const bool is_due = running() - *attempt.aborted_at >= 2 * timing::kVerdictSpread;
  if (is_due || state.progress.has(AttemptProgress::kDoomed))
    kill_attempt(world, state.progress.result.cause);
}

void Machine::doom_attempt(WorldId id, const AttemptResult& why) {
  note_in_attempt(worlds_.at(id), {why, AttemptProgress::kDoomed});
}

void Machine::doubt_attempt(WorldId id, const std::string& why) {
  LocalWorld& world = worlds_.at(id);
  if (world.attempt.stage == LocalAttempt::Stage::kBeforeRanks || !state_of_attempt(world)) return;
  // With the least of causes, so that any failure gives its own reason.
  note_in_attempt(world,
                  {{.cause = AttemptCause::kCheck, .reason = why}, AttemptProgress::kInDoubt});
}

void Machine::kill_attempt(LocalWorld& world, AttemptCause cause) {
  if (std::exchange(world.attempt.is_killed, true)) return;
  for (LocalRank& rank : world.ranks) rank.dismissed |= !rank.ended;
  attempts_->kill_attempt(world.progress.world, cause);
  host_.dismiss_world(world.progress.world);
}

bool Machine::advance_attempt(LocalWorld& world, const AttemptState& state) {
  using enum LocalAttempt::Stage;
  const WorldId id = world.progress.world;
  LocalAttempt& attempt = world.attempt;
  if (attempt.stage == kBeforeRanks) {
    if (attempt.is_warned && !state.is_aborted) {  // it has nothing to save
      doom_attempt(id);
      return true;
    }
    if (!state.progress.result.prepared && !state.is_aborted && !has_teams()) return false;
    attempt.stage = kWithRanks;
    host_.world_started(id);
    if (state.is_aborted || attempt.is_killed) host_.dismiss_world(id);
  } else if (attempt.stage == kWithRanks) {
    if (!std::ranges::all_of(world.ranks, &LocalRank::ended) || has_unannounced_ends(world))
      return false;
    attempt.stage = kAfterRanks;
    run_step(world, AttemptStep::kCollect);
  } else if (attempt.stage == kAfterRanks && is_first_machine_of(id) && !has_teams()) {
    if (!state.verdict) return false;
    attempt.stage = kJudged;
    judge_attempt(world, state);
  } else {
    if (awaits_forerunner(world, state)) return false;
    attempt.stage = kOver;
    attempts_->end_attempt(id);
    announce_progress(world);
  }
  return true;
}

// A host that joins hears of old attempts first, so only the membership knows their machines'
// fates.
void Machine::note_expelled_ranks(WorldId world) {
  const WorldEntry& entry = directory_.world(world);
  for (Rank rank = entry.first; rank < entry.end; ++rank) {
    const MachineId machine = directory_.machine_of(rank);
    if (ask_membership([&](const Membership& all) { return all.state(machine); }) ==
        MachineState::kExpelled)
      expelled_at_[AttemptId::of(entry).member] = running();
  }
}

// A rank that runs on may hold what its successor needs, such as a lock on a file. So a failure in
// that time is put down to the lost machine, and the waits between attempts double.
bool Machine::awaits_forerunner(LocalWorld& world, const AttemptState& state) {
  const auto since =
      expelled_at_.find(AttemptId::of(directory_.world(world.progress.world)).member);
  if (since == expelled_at_.end() || state.progress.result.cause >= AttemptCause::kSlow)
    return false;
  const Time age = running() - since->second;
  const Time limit = directory_.start().expel_after;
  const auto is_lost = [](const LocalRank& rank) { return rank.attached && !rank.finalized; };
  const bool has_failed = state.has_failed || world.progress.exit_code != 0 ||
                          std::ranges::any_of(world.ranks, is_lost);
  std::optional<Time>& retry_at = world.attempt.retry_at;
  if (!retry_at && has_failed && age < limit && state.progress.result.cause < AttemptCause::kKilled)
    retry_at = since->second + std::min<Time>(2 * age + 1s, limit);
  if (!retry_at) return false;
  if (running() < *retry_at) return true;
  note_in_attempt(world, {{.cause = AttemptCause::kMachine,
                           .reason = "it failed while its old ranks could still run on an "
                                     "expelled machine"}});
  return false;
}

void Machine::judge_attempt(LocalWorld& world, const AttemptState& state) {
  const Verdict& verdict = state.verdict.value();
  const AttemptProgress& progress = state.progress;
  // A machine where the signal has reached it all the same has put it in doubt.
  const bool is_spared =
      ask_membership([&](const Membership& all) { return all.world_saves(world.progress.world); });
  if (state.has_failed) {
    world.progress.attempt.merge({{.cause = AttemptCause::kProgram,
                                   .status = verdict.status,
                                   .reason = verdict.reason,
                                   .suspect = progress.result.suspect}});
  } else if (attempts_->has_check()) {
    run_step(world, AttemptStep::kCheck);
  } else if (!progress.has(AttemptProgress::kInDoubt) &&
             (!progress.has(AttemptProgress::kWarned) || is_spared)) {
    world.progress.attempt.flags |= AttemptProgress::kPassed;
  }
}

// Nothing that its attempts do can count any more.
void Machine::leave_ensemble() {
  lead_.has_left = true;
  if (std::exchange(lead_.is_leading, false)) attempts_->scheduler().set_leading(false);
  for (auto& [id, world] : worlds_) {
    if (id != kFirstWorld && world.attempt.stage != LocalAttempt::Stage::kOver)
      kill_attempt(world, AttemptCause::kMachine);
  }
  // It leaves as from any job. An abort would count as a failure of the whole.
  if (has_teams() && (ask_membership(std::mem_fn(&Membership::is_expelled)) ||
                      !ask_membership(std::mem_fn(&Membership::has_later_work))))
    return;
  const char* why = is_final(state(self_)) ? "was expelled from the run, which could not reach it"
                                           : "lost contact with a majority of the run's machines";
  abort_job({kUnfinishedStatus, formatted("{} {}", directory_.machine(self_).name, why)});
}

bool Machine::has_errands() {
  const std::lock_guard lock(errands_mutex_);
  return !errands_.empty();
}

void Machine::lead() {
  if (has_teams() && lead_.unstarted.empty()) return;
  const auto offers = ask_membership(std::mem_fn(&Membership::offers_if_leading));
  // They may show starts and ends of which the scheduler has yet to be told.
  if (has_errands()) return;
  lead_.is_due = false;
  AttemptScheduler& scheduler = attempts_->scheduler();
  if (std::exchange(lead_.is_leading, offers.has_value()) != offers.has_value())
    scheduler.set_leading(lead_.is_leading);
  if (!offers) return foresee_waits();
  if (!lead_.asked.empty()) return;
  const std::vector<AttemptStart> starts = scheduler.next(*offers);
  note_waiting_teams(starts);
  std::vector<WorldStart> worlds;
  for (const AttemptStart& start : starts) {
    lead_.asked.insert(start.id.token());
    worlds.push_back({.token = start.id.token(), .slots = start.slots});
  }
  if (!worlds.empty()) tell_membership(&Membership::start_worlds, worlds);
  if (!lead_.asked.empty() || lead_.running > 0) return;
  if (const auto ending = scheduler.ending(*offers))
    tell_membership(&Membership::conclude, Verdict{ending->status, ending->reason});
}

}  // namespace tidelock::protocol
