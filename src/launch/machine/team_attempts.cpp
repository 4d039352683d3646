#include "launch/machine/team_attempts.hpp"

#include <csignal>
#include <thread>

#include "base/format.hpp"
#include "launch/link/pulse.hpp"

namespace tidelock::launch {
namespace {

using protocol::AttemptCause;

constexpr Time kWatchEvery = 200ms;
constexpr Time kTimeToAsk = 1s;  // from a drain until the teams that offer saves are asked for one

}  // namespace

TeamAttempts::TeamAttempts(std::shared_ptr<const LaterRanks> machine, MachineId self,
                           std::vector<RankSpec> first, RankProcesses& ranks, EventRecorder& events,
                           Handlers handlers)
    : machine_(std::move(machine)),
      self_(self),
      ranks_(ranks),
      events_(events),
      handlers_(std::move(handlers)),
      scheduler_(machine_->plan.job().teams, *this) {
  for (RankSpec& spec : first) first_[spec.rank] = std::move(spec);
}

void TeamAttempts::start(engine::Engine& engine) {
  engine_ = &engine;
  errands_.watch(engine.poller(), [this] { errands_.run(); });
  signals_.emplace(engine.poller(), std::initializer_list<int>{SIGTERM}, [this](int) {
    had_sigterm_ = true;
    if (!is_stopped_) engine_->note_sigterm();
    expect_close();
    handlers_.terminated();
  });
}

std::string TeamAttempts::machine_name(MachineId machine) const {
  return engine_->directory().machine(machine).name;
}

ProcessMark TeamAttempts::mark_of_rank(Rank rank) const {
  const Directory& directory = engine_->directory();
  return mark_for(directory.world_of(rank), number_of(directory.slot_of(rank)),
                  directory.machine(self_).slots);
}

void TeamAttempts::begin_attempt(WorldId world) {
  std::map<Rank, ProcessMark> marks;
  for (const Rank rank : engine_->directory().ranks_of(world, self_))
    marks[rank] = mark_of_rank(rank);
  attempts_[world].remains = {std::move(marks), from_seconds(machine_->plan.limits.linger_s)};
}

void TeamAttempts::end_attempt(WorldId world) {
  const WorldEntry& entry = engine_->directory().world(world);
  first_.erase(first_.lower_bound(entry.first), first_.lower_bound(entry.end));
  attempts_.erase(world);
}

std::function<RankSpec()> TeamAttempts::specify_rank(Rank rank) {
  std::function<RankSpec()> specify;
  if (auto first = first_.extract(rank)) {
    specify = [kept = std::make_shared<RankSpec>(std::move(first.mapped()))] {
      return std::move(*kept);
    };
  } else {
    specify = specify_later_rank(machine_, engine_->directory(), rank);
  }
  return [specify = std::move(specify), mark = mark_of_rank(rank)] {
    RankSpec spec = specify();
    spec.mark = mark;
    return spec;
  };
}

void TeamAttempts::rank_ended(Rank rank) {
  const auto found = attempts_.find(engine_->directory().world_of(rank));
  if (found == attempts_.end()) return;
  clock_.advance();
  found->second.judge_at = clock_.running() + kSignalLag;
  found->second.remains.strays.rank_ended(rank, clock_.running());
  signals_->take_all();
  if (had_sigterm_ && !found->second.is_killed) note_signal(found->first);
}

// Only the agent can tell whether a signal other than SIGTERM was sent to the whole host.
bool TeamAttempts::child_ended(const EndedChild& child) {
  clock_.advance();
  for (auto& [world, attempt] : attempts_) {
    if (attempt.is_killed || !attempt.remains.strays.child_ended(child, clock_.running())) continue;
    attempt.judge_at = clock_.running() + kSignalLag;
    constexpr std::array kJudgedHere{0, SIGKILL, SIGTERM, SIGPIPE};
    return std::ranges::count(kJudgedHere, signal_behind(child.wait_status)) > 0;
  }
  // Any other mark is that of an attempt that was ended.
  return child.mark && child.mark != mark_of(getpid()) && !left_to_job_.contains(*child.mark);
}

void TeamAttempts::output_is_safe(WorldId world) {
  const auto found = attempts_.find(world);
  if (found == attempts_.end()) return;
  found->second.is_output_safe = true;
  judge(world);
}

void TeamAttempts::output_was_held_up(Time time) {
  for (auto& [world, attempt] : attempts_) attempt.remains.spare(time);
}

// A scheduler may signal children before their parents. So the ends of ranks are taken for their
// own only if this process has had no SIGTERM a moment later.
void TeamAttempts::run_step(WorldId world, protocol::AttemptStep /*step*/) {
  attempts_.at(world).awaits_judgement = true;
  attempts_.at(world).looked_at = clock_.running();
  errands_.post([=, this] { judge(world); });
}

void TeamAttempts::judge(WorldId world) {
  const auto found = attempts_.find(world);
  if (found == attempts_.end() || !found->second.awaits_judgement) return;
  Attempt& attempt = found->second;
  if (awaits_remains(world, attempt)) return;
  if (clock_.running() < attempt.judge_at && !attempt.is_struck && !attempt.dismiss_at) return;
  signals_->take_all();
  if (had_sigterm_ && !attempt.is_struck) note_signal(world);
  attempt.awaits_judgement = false;
  // A team that is spared SIGTERM may still be done, but not if the host's processes have had it.
  const bool lacks_proof =
      !attempt.is_killed && (had_sigterm_ || (attempt.dismiss_at && !attempt.is_output_safe));
  // A machine that drains may leave before it hears of the team's end.
  if (lacks_proof && attempt.dismiss_at && is_closed_ && !is_stopped_) doom_strays(world);
  engine_->step_ended(world, lacks_proof ? protocol::Verdict{.status = 1}
                                         : attempt.remains.verdict(machine_name(self_)));
}

bool TeamAttempts::awaits_remains(WorldId world, Attempt& attempt) {
  using enum TeamRemains::Outlook;
  if (attempt.is_killed) return false;
  const bool may_pass = engine_->may_pass(world);
  const TeamRemains::Outlook outlook =
      may_pass ? job_outlook_ : (attempt.dismiss_at && !is_stopped_ ? kWarned : kFailed);
  const Time elapsed = clock_.running() - std::exchange(attempt.looked_at, clock_.running());
  const Directory& directory = engine_->directory();
  if (attempt.remains.awaits_steps(outlook, elapsed)) {
    if (attempt.remains.strays.any_left())
      engine_->note_leftovers(directory.ranks_of(world, self_).front());
    return true;
  }
  if (!may_pass) return false;
  if (!std::exchange(attempt.secures_output, true)) {
    if (attempt.remains.gives_way()) leave_steps_to_job(world);
    handlers_.secure_output(world, directory.world(world).first, directory.world(world).end);
  }
  return !attempt.is_output_safe;
}

void TeamAttempts::leave_steps_to_job(WorldId world) {
  for (const Rank rank : engine_->directory().ranks_of(world, self_))
    left_to_job_.insert(mark_of_rank(rank));
  engine_->doubt_attempt(world, {});
}

// The SIGTERM that another host has had may be on its way here too.
void TeamAttempts::warn_attempt(WorldId world, AttemptCause /*cause*/) {
  attempts_.at(world).dismiss_at = clock_.running() + kSameSignal;
}

// After a failure of the program, its filters get the time that they do in any job.
void TeamAttempts::kill_attempt(WorldId world, AttemptCause cause) {
  Attempt& attempt = attempts_.at(world);
  attempt.is_killed = true;
  attempt.is_struck = cause >= AttemptCause::kKilled;
  if (!attempt.is_struck || is_stopped_) return;
  const WorldEntry& entry = engine_->directory().world(world);
  ranks_.kill_scripts(entry.first, entry.end);
  doom_strays(world);
}

void TeamAttempts::doom_strays(WorldId world) {
  for (const Rank rank : engine_->directory().ranks_of(world, self_))
    strays_.insert(mark_of_rank(rank));
  errands_.post([this] { kill_strays(); });
}

// One pass serves all attempts, since it takes a list of all of this process's children.
void TeamAttempts::kill_strays() try {
  if (strays_.empty()) return;
  std::thread([marks = std::exchange(strays_, {})] {
    try {
      kill_marked(marks);
    } catch (
        const std::system_error&) {  // NOLINT(bugprone-empty-catch): the job's end sees to them
    }
  }).detach();
} catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): likewise
}

void TeamAttempts::team_started(WorldId world) { events_.team_started(world); }

void TeamAttempts::team_ended(WorldId world, const protocol::AttemptResult& result) {
  events_.team_ended(world, result);
  if (result.cause >= AttemptCause::kKilled && !is_stopped_) doom_strays(world);
}

void TeamAttempts::team_waits(std::uint32_t team) {
  if (!is_stopped_ && !scheduler_.failure()) events_.team_waits(team);
}

void TeamAttempts::expect_close() {
  engine_->close_slots();
  if (!drain_at_) drain_at_ = clock_.running() + kSignalLag;
}

void TeamAttempts::close(bool signalled) {
  expect_close();
  is_closed_ = true;
  are_ranks_signalled_ = signalled;
  for (const auto& [world, attempt] : attempts_) {
    if (is_to_stop(world)) note_signal(world);
  }
}

bool TeamAttempts::is_to_stop(WorldId world) const {
  if (are_ranks_signalled_) return true;
  // As in any job, a stop signals no background step. So one that is all that is left may finish.
  const Attempt& attempt = attempts_.at(world);
  if (is_stopped_) return !attempt.awaits_judgement && !attempt.secures_output;
  return is_closed_ && clock_.running() >= *drain_at_ + kTimeToAsk && !engine_->is_moving(world);
}

void TeamAttempts::stop() {
  is_stopped_ = true;
  engine_->stop_teams();
  for (const auto& [world, attempt] : attempts_) {
    if (is_to_stop(world)) note_signal(world);
  }
}

void TeamAttempts::note_signal(WorldId world) {
  engine_->stop_attempt(world, AttemptCause::kStopped,
                        is_stopped_ ? "the job had SIGTERM" : machine_name(self_) + " had SIGTERM");
}

void TeamAttempts::tick() {
  clock_.advance();
  const Time now = clock_.running();
  if (drain_at_ && now >= *drain_at_ && !is_stopped_ && !engine_->health(self_).draining)
    engine_->set_draining(self_, true);
  std::vector<AttemptStrays*> strays;
  for (auto& [world, attempt] : attempts_) {
    if (!attempt.is_killed) strays.push_back(&attempt.remains.strays);
  }
  AttemptStrays::look_at(strays);
  for (auto& [world, attempt] : attempts_) {
    judge(world);
    if (!attempt.dismiss_at && is_to_stop(world)) note_signal(world);
    if (!attempt.dismiss_at || now < *attempt.dismiss_at || is_stopped_ || attempt.is_killed)
      continue;
    const WorldEntry& entry = engine_->directory().world(world);
    if (!are_ranks_signalled_) ranks_.dismiss(entry.first, entry.end);
    if (now >= *attempt.dismiss_at + from_seconds(machine_->plan.limits.grace_s))
      engine_->doom_attempt(world, {});
  }
  if (now < next_watch_) return;
  next_watch_ = now + kWatchEvery;
  watch_pauses();
  const auto is_waiting = [](const auto& each) { return each.second.awaits_judgement; };
  using enum TeamRemains::Outlook;
  const bool do_ranks_run =
      std::ranges::none_of(attempts_, is_waiting) || engine_->any_attempt_has_ranks();
  const bool are_slots_wanted = scheduler_.tally().waiting > 0 && !is_stopped_;
  job_outlook_ = do_ranks_run ? kRanksRun : are_slots_wanted ? kInTheWay : kLast;
}

// The time for which the whole job was suspended is no part of a rank's pause.
void TeamAttempts::watch_pauses() {
  const Directory& directory = engine_->directory();
  const Time limit = directory.start().expel_after;
  for (const RankProcesses::View& view : ranks_.views()) {
    const bool is_paused = view.halt == Halt::kSignal || view.halt == Halt::kFrozen;
    const auto found = attempts_.find(directory.world_of(view.rank));
    if (!is_paused || view.halted_for < limit || found == attempts_.end() ||
        found->second.is_killed)
      continue;
    engine_->doom_attempt(found->first,
                          {.cause = AttemptCause::kStalled,
                           .status = 128 + SIGKILL,
                           .reason = formatted("rank {} on {} was paused for {} s (--expel-after)",
                                               number_of(directory.world_rank_of(view.rank)),
                                               machine_name(self_), to_seconds(limit))});
  }
}

}  // namespace tidelock::launch
