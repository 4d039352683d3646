// How a machine takes an ensemble's attempts through their steps, and how it leads the ensemble.
#include <csignal>
#include <cstring>

#include "base/format.hpp"
#include "protocol/machine.hpp"

namespace tidelock::protocol {
namespace {

AttemptCause cause_of(AttemptStep step, const Verdict& failure) {
  if (step == AttemptStep::kPrepare) return AttemptCause::kPrepare;
  if (step == AttemptStep::kCheck) return AttemptCause::kCheck;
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
  lead_.asked.erase(entry.token);
  ++lead_.running;
  lead_.is_due = true;
  if (!worlds_.contains(id)) return host_.world_started(id);
  worlds_.at(id).attempt.stage = LocalAttempt::Stage::kBeforeRanks;
  attempts_->begin_attempt(id);
  if (is_first_machine_of(id)) run_step(worlds_.at(id), AttemptStep::kPrepare);
}

void Machine::attempt_ended(WorldId world, const AttemptResult& result) {
  post([=, this] {
    attempts_->scheduler().ended(AttemptId::of(directory_.world(world)), result);
    --lead_.running;
    lead_.is_due = true;
  });
}

void Machine::attempt_changed() {
  post([] {});  // settle() then looks at it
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
  const AttemptStep step = std::exchange(world.attempt.step, std::nullopt).value();
  if (verdict.status != 0) {
    // After a machine's ranks, those of another may still be saving.
    note_in_attempt(world, {{.cause = cause_of(step, verdict),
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
  if (lead_.has_left) return;
  if (ask_membership(std::mem_fn(&Membership::is_out))) return leave_ensemble();
  if (!ask_membership(std::mem_fn(&Membership::is_running))) return;
  for (auto& [id, world] : worlds_) {
    for (bool moves = true; moves && world.attempt.stage != LocalAttempt::Stage::kOver;) {
      const std::optional<AttemptState> state = state_of_attempt(world);
      if (state) interrupt_attempt(world, *state);
      moves = state && !world.attempt.step && advance_attempt(world, *state);
    }
  }
  if (lead_.is_due) lead();
}

// Ranks often print why they abort, so one that is a little behind gets a moment.
void Machine::interrupt_attempt(LocalWorld& world, const AttemptState& state) {
  LocalAttempt& attempt = world.attempt;
  const bool is_warned = state.progress.has(AttemptProgress::kWarned);
  if (is_warned && !std::exchange(attempt.is_warned, true)) {
    for (LocalRank& rank : world.ranks) rank.dismissed |= !rank.ended;
    attempts_->warn_attempt(world.progress.world, state.progress.result.cause);
  }
  const bool may_fail_calls = std::ranges::any_of(world.ranks, &LocalRank::paused);
  if (may_fail_calls && state.progress.result.cause < AttemptCause::kStalled)
    note_in_attempt(world, {{.cause = AttemptCause::kStalled, .reason = "a rank was paused"}});
  if (!state.is_aborted) return;
  if (!attempt.aborted_at) attempt.aborted_at = running();
  const bool is_due = running() - *attempt.aborted_at >= 2 * timing::kVerdictSpread;
  if (is_due || state.progress.has(AttemptProgress::kDoomed)) kill_attempt(world);
}

void Machine::doom_attempt(WorldId id) {
  note_in_attempt(worlds_.at(id), {.flags = AttemptProgress::kDoomed});
}

void Machine::doubt_attempt(WorldId id, const std::string& why) {
  LocalWorld& world = worlds_.at(id);
  if (world.attempt.stage == LocalAttempt::Stage::kBeforeRanks || !state_of_attempt(world)) return;
  // With the least of causes, so that any failure gives its own reason.
  note_in_attempt(world,
                  {{.cause = AttemptCause::kCheck, .reason = why}, AttemptProgress::kInDoubt});
}

void Machine::kill_attempt(LocalWorld& world) {
  if (std::exchange(world.attempt.is_killed, true)) return;
  for (LocalRank& rank : world.ranks) rank.dismissed |= !rank.ended;
  host_.dismiss_world(world.progress.world);
  attempts_->kill_attempt(world.progress.world);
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
    if (!state.progress.result.prepared && !state.is_aborted) return false;
    attempt.stage = kWithRanks;
    host_.world_started(id);
    if (state.is_aborted) host_.dismiss_world(id);
  } else if (attempt.stage == kWithRanks) {
    if (!std::ranges::all_of(world.ranks, &LocalRank::ended) || has_unannounced_ends(world))
      return false;
    attempt.stage = kAfterRanks;
    run_step(world, AttemptStep::kCollect);
  } else if (attempt.stage == kAfterRanks && is_first_machine_of(id)) {
    if (!state.verdict) return false;
    attempt.stage = kJudged;
    judge_attempt(world, state);
  } else {
    attempt.stage = kOver;
    attempts_->end_attempt(id);
    announce_progress(world);
  }
  return true;
}

// An abort cuts ranks short even if its code is 0.
void Machine::judge_attempt(LocalWorld& world, const AttemptState& state) {
  const Verdict& verdict = state.verdict.value();
  const AttemptProgress& progress = state.progress;
  if (verdict.status != 0 || state.is_aborted || progress.has(AttemptProgress::kDoomed) ||
      progress.has(AttemptProgress::kFlawed)) {
    world.progress.attempt.merge({{.cause = AttemptCause::kProgram,
                                   .status = verdict.status,
                                   .reason = verdict.reason,
                                   .suspect = progress.result.suspect}});
  } else if (attempts_->has_check()) {
    run_step(world, AttemptStep::kCheck);
  } else if (!progress.has(AttemptProgress::kWarned) && !progress.has(AttemptProgress::kInDoubt)) {
    world.progress.attempt.flags |= AttemptProgress::kPassed;
  }
}

// Nothing that its attempts do can count any more.
void Machine::leave_ensemble() {
  lead_.has_left = true;
  if (std::exchange(lead_.is_leading, false)) attempts_->scheduler().set_leading(false);
  for (auto& [id, world] : worlds_) {
    if (id != kFirstWorld && world.attempt.stage != LocalAttempt::Stage::kOver) kill_attempt(world);
  }
  const char* why = is_final(state(self_)) ? "was expelled from the run, which could not reach it"
                                           : "lost contact with a majority of the run's machines";
  abort_job({kUnfinishedStatus, formatted("{} {}", directory_.machine(self_).name, why)});
}

void Machine::lead() {
  const auto offers = ask_membership(std::mem_fn(&Membership::offers_if_leading));
  // They may show starts and ends of which the scheduler has yet to be told.
  if (const std::lock_guard lock(errands_mutex_); !errands_.empty()) return;
  lead_.is_due = false;
  AttemptScheduler& scheduler = attempts_->scheduler();
  if (std::exchange(lead_.is_leading, offers.has_value()) != offers.has_value())
    scheduler.set_leading(lead_.is_leading);
  if (!offers || !lead_.asked.empty()) return;
  for (const AttemptStart& start : scheduler.next(*offers)) {
    lead_.asked.insert(start.id.token());
    start_world({.token = start.id.token(), .slots = start.slots});
  }
  if (!lead_.asked.empty() || lead_.running > 0) return;
  if (const auto ending = scheduler.ending(*offers))
    tell_membership(&Membership::conclude, Verdict{ending->status, ending->reason});
}

}  // namespace tidelock::protocol
