#include "launch/machine/attempts.hpp"

#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <iterator>

#include "base/format.hpp"
#include "base/local_socket.hpp"
#include "launch/link/pulse.hpp"
#include "launch/machine/command_paths.hpp"
#include "protocol/disk/files.hpp"

namespace tidelock::launch {
namespace {

using protocol::AttemptCause;
using protocol::AttemptStep;
using protocol::Verdict;

constexpr Time kWatchEvery = 100ms;
constexpr Time kLookForLeftoversEvery = 50ms;
constexpr Time kStepAfterKill = 400ms;
// A second SIGTERM may spoil the ranks' saving, and the one that another host has had may be on its
// way here too.
constexpr Time kPassOnStopAfter = 1s;

// A program that finds the disk full may fail for that, or may not even notice.
void write_output(const AttemptSpec& spec) {
  spec.thread->flush();
  spec.folder->setup().try_writing();
}

// A member can bring some errors on itself, and would then close one machine after another.
bool lies_with_folder(const std::exception& error, const AttemptSpec& spec) try {
  constexpr std::array kOwn{EFBIG,  ENAMETOOLONG, ELOOP, EISDIR, ENOTDIR,
                            ENOENT, EACCES,       EPERM, EXDEV};
  const auto* of_file = dynamic_cast<const protocol::disk::FileError*>(&error);
  if (of_file == nullptr) return false;
  if (std::ranges::count(kOwn, of_file->code()) == 0 && !spec.folder->is_elsewhere(*of_file))
    return true;
  spec.folder->setup().try_writing();
  return false;
} catch (const protocol::disk::FileError&) {
  return true;
}

void require_programs(const AttemptSpec& spec, const std::string& command) {
  const std::string& origin = spec.machine->plan.programs[0].directory;
  if (const auto missed = missed_program(command, spec.thread->take_command_output(), origin,
                                         spec.folder->own_path()))
    throw std::runtime_error(
        formatted("{} is not in the attempt's folder; give its absolute path, since only a "
                  "command's first word is looked for in {}",
                  *missed, origin));
}

// A filter can finish only once the others, which may hold its pipe open, are gone. One whose
// input is hidden may be either, so it has a turn between. Returns the name of one that was killed.
std::optional<std::string> end_strays(const AttemptSpec& spec, const std::atomic<bool>& is_killed) {
  std::optional<std::string> name;
  std::set<pid_t> readers;  // found before any kill, on which one may close its input
  Time limit = kTimeForFilters;
  for (RunningClock clock(read_clock, 1s); !is_killed; clock.advance()) {
    const std::vector<pid_t> strays = marked_children(spec.marks(true));
    std::vector<pid_t> others;
    for (const pid_t stray : strays) {
      const std::optional<bool> reads = readers.contains(stray) ? true : reads_a_pipe(stray);
      if (reads.value_or(false)) {
        readers.insert(stray);
      } else if (reads.has_value()) {
        others.push_back(stray);
      } else if (clock.running() >= kTimeForFilters) {
        others.push_back(stray);
        limit = 2 * kTimeForFilters;
      }
    }
    if (strays.empty() || clock.running() >= limit) break;
    for (const pid_t stray : others) {
      if (!name) name = program_name_of(stray);
      kill(stray, SIGKILL);
    }
    spec.thread->turn(kLookForLeftoversEvery);
  }
  const auto last = kill_marked(spec.marks(!is_killed));
  return name ? name : last;
}

// Filters and the like get as long as they do after a job.
void collect(const AttemptSpec& spec, const std::atomic<bool>& is_killed) {
  const Plan& plan = spec.machine->plan;
  RunningClock clock(read_clock, 1s);
  spec.thread->turn(0s);
  bool any_left = true;
  // A filter that was forked at the last moment has yet to take up its pipe.
  const Time limit = std::max(from_seconds(plan.limits.linger_s), kLookForLeftoversEvery);
  while (any_left && !is_killed && clock.running() < limit) {
    any_left = spec.thread->has_rank_pipes() || !marked_children(spec.marks(true)).empty();
    if (any_left) spec.thread->turn(kLookForLeftoversEvery);
    clock.advance();
  }
  const auto killed = any_left ? end_strays(spec, is_killed) : std::nullopt;
  write_output(spec);
  if (!is_killed) spec.folder->sync();
  while (const Fd caller{accept4(spec.late_programs.get(), nullptr, nullptr, SOCK_CLOEXEC)}) {
    if (!is_killed && own_process_behind(caller.get()))
      throw std::runtime_error(
          "a program called MPI_Init after its rank had ended; the rank's script must wait for it");
  }
  if (!any_left || is_killed || plan.limits.linger_s == 0) return;
  throw std::runtime_error(formatted(
      "output may be lost: a rank left {} running on {}, which had to be killed; see --linger",
      killed.value_or("a process"), plan.hosts[spec.self].name));
}

}  // namespace

Attempts::Attempts(std::shared_ptr<const LaterRanks> machine, MachineId self, RankProcesses& ranks,
                   std::unique_ptr<EnsembleShare> share, Handlers handlers)
    : machine_(std::move(machine)),
      options_(machine_->plan.ensemble),
      self_(self),
      ranks_(ranks),
      share_(std::move(share)),
      handlers_(std::move(handlers)) {}

void Attempts::start(engine::Engine& engine, int lifeline) {
  engine_ = &engine;
  errands_->watch(engine.poller(), [this] { errands_->run(); });
  const auto watched = {SIGTERM, SIGINT,  SIGUSR1, SIGUSR2, SIGHUP,
                        SIGQUIT, SIGALRM, SIGURG,  SIGXCPU};
  signals_.emplace(engine.poller(), watched, [this](int signal) {
    // The kernel's own concern this process alone, as when it passes its limit.
    if (signal != SIGTERM && signal != SIGINT && !signals_->was_sent()) return;
    if (signal != SIGTERM) return note_signal(signal);
    had_sigterm_ = true;
    close();
    handlers_.terminated();
  });
  Pipe pipe = make_pipe();
  reports_ = std::move(pipe.read);
  set_nonblocking(reports_.get());
  starter_.emplace(std::vector{lifeline}, std::move(pipe.write));
  engine.poller().watch(reports_.get(), EPOLLIN, [this](std::uint32_t) { read_reports(); });
}

void Attempts::begin_attempt(WorldId world) {
  const Directory& directory = engine_->directory();
  const WorldEntry& entry = directory.world(world);
  AttemptSpec spec{machine_, self_,
                   std::make_shared<AttemptFolder>(share_->setup(protocol::AttemptId::of(entry)))};
  const std::uint64_t slots = directory.machine(self_).slots;
  for (const Rank rank : directory.ranks_of(world, self_)) {
    const std::uint64_t slot = number_of(directory.slot_of(rank));
    spec.rank_marks[rank] = mark_for(world, slot, 2 * slots);
    spec.command_mark = mark_for(world, slots + slot, 2 * slots);
  }
  spec.late_programs = listen_locally(SOCK_NONBLOCK);
  spec.thread = AttemptThread::start(spec.folder, spec.rank_marks.size() < entry.end - entry.first);
  attempts_[world] = {std::make_shared<AttemptSpec>(std::move(spec)), clock_.running()};
  attempts_[world].strays = AttemptStrays(attempts_[world].spec->rank_marks);
  // One that is put on a slow machine had no other place.
  attempts_[world].leaves_slow = options_.leave_slow && !engine_->health(self_).slowness;
  handlers_.counted(1);
}

void Attempts::end_attempt(WorldId world) {
  in_thread(
      world,
      [](const AttemptSpec& spec) {
        spec.thread->end();
        kill_marked(spec.marks(false));
      },
      [] {});
  if (!attempts_.at(world).dismiss_at) blamed_at_.reset();
  attempts_.erase(world);
  handlers_.counted(-1);
}

std::function<RankSpec()> Attempts::specify_rank(Rank rank) const {
  const Directory& directory = engine_->directory();
  return std::bind_front(&AttemptSpec::specify_rank, attempts_.at(directory.world_of(rank)).spec,
                         rank, directory.world_rank_of(rank), directory.slot_of(rank));
}

void Attempts::rank_not_started(Rank rank, const std::string& why) {
  const WorldId world = engine_->directory().world_of(rank);
  // All members have the same program, unlike their input.
  if (why.starts_with("cannot run ") && attempts_.contains(world))
    blame_machine(world, AttemptCause::kUnrunnable, why, false);
  engine_->abort_world(world, {protocol::kUnrunnableStatus, why});
}

void Attempts::in_thread(WorldId world, std::function<void(const AttemptSpec&)> task,
                         std::function<void()> then, bool has_waited) {
  const Attempt& attempt = attempts_.at(world);
  const auto finish = [=, this, step = attempt.step, then = std::move(then)](
                          const Verdict& verdict, bool is_folders_fault) {
    const auto found = attempts_.find(world);
    if (found == attempts_.end() || found->second.step != step) return;  // it was given up
    if (is_folders_fault) blame_machine(world, AttemptCause::kStopped, verdict.reason, has_waited);
    verdict.status == 0 ? then() : conclude_step(world, verdict);
  };
  attempt.spec->thread->post(
      [finish, task = std::move(task), spec = attempt.spec, errands = errands_] {
        Verdict verdict;
        bool is_folders_fault = false;
        try {
          task(*spec);
        } catch (const std::exception& error) {
          verdict = {1, error.what()};
          is_folders_fault = lies_with_folder(error, *spec);
        }
        errands->post([=] { finish(verdict, is_folders_fault); });
      });
}

// No budget limits these, so a machine whose trouble lasts must not draw one member after another.
void Attempts::blame_machine(WorldId world, AttemptCause cause, const std::string& why,
                             bool has_waited) {
  advance_clock();
  if (!blamed_at_) blamed_at_ = clock_.running();
  const bool lasts = has_waited || attempts_.at(world).began >= *blamed_at_;
  if (lasts) engine_->close_slots();
  const std::string& host = machine_->plan.hosts[self_].name;
  engine_->stop_attempt(
      world, cause,
      formatted("{}: {}", lasts ? host + " takes no more members" : "on " + host, why));
}

void Attempts::run_step(WorldId world, AttemptStep step) {
  Attempt& attempt = attempts_.at(world);
  attempt.step = step;
  attempt.give_up_step_at.reset();
  const auto run_command = [=, this] { start_command(world); };
  if (step == AttemptStep::kPrepare) {
    in_thread(
        world, [](const AttemptSpec& spec) { spec.folder->setup().make_folder(); }, run_command,
        true);
  } else if (step == AttemptStep::kCheck) {
    in_thread(
        world, [](const AttemptSpec&) {}, run_command);
  } else {
    if (*attempt.is_killed) attempt.give_up_step_at = clock_.running() + kStepAfterKill;
    in_thread(
        world, [killed = attempt.is_killed](const AttemptSpec& spec) { collect(spec, *killed); },
        [=, this] { conclude_step(world, {}); });
  }
}

// A scheduler may signal children before their parents. So an end is taken for a process's own only
// if this one has had no SIGTERM a moment later. A check can tell whether ranks that had the signal
// have finished, but nothing vouches for a filter, or for the check itself.
void Attempts::conclude_step(WorldId world, const Verdict& verdict) {
  Attempt& attempt = attempts_.at(world);
  if (clock_.running() < attempt.judge_at && !had_sigterm_) {
    attempt.verdict = verdict;
    return;
  }
  signals_->take_all();
  const bool is_in_doubt =
      had_sigterm_ && (attempt.step == AttemptStep::kCheck || attempt.strays.any_has_ended());
  if (is_in_doubt) return end_step(world, {.status = 1});
  if (attempt.step == AttemptStep::kCollect && may_have_had_signal(attempt))
    engine_->doubt_attempt(world, "SIGTERM may have cut it short");
  const bool has_collected = attempt.step == AttemptStep::kCollect && verdict.status == 0;
  end_step(world,
           has_collected ? attempt.strays.verdict(machine_->plan.hosts[self_].name) : verdict);
}

void Attempts::end_step(WorldId world, const Verdict& verdict) {
  Attempt& attempt = attempts_.at(world);
  const bool has_failed_to_prepare = attempt.step == AttemptStep::kPrepare && verdict.status != 0;
  attempt.step.reset();
  attempt.verdict.reset();
  attempt.command = 0;
  watch(world, attempt);  // so that no rank starts on a machine that is going
  if (has_failed_to_prepare && attempt.had_warning_signal)
    engine_->stop_attempt(world, AttemptCause::kKilled, "after a warning, " + verdict.reason);
  engine_->step_ended(world, verdict);
}

void Attempts::start_command(WorldId world) {
  const Attempt& attempt = attempts_.at(world);
  const bool is_check = attempt.step == AttemptStep::kCheck;
  const std::string text = is_check ? options_.check : options_.prepare;
  if (text.empty()) return command_ended(world, 0);
  const Rank first = engine_->directory().world(world).first;
  const auto specify = [=, spec = attempt.spec] {
    using enum AttemptThread::Writer;
    RankSpec command = spec->specify_command(text, is_check ? kCheck : kPrepare);
    command.rank = first;
    return command;
  };
  starter_->start({{first, specify, {formatted("{}={}", kJobVariable, machine_->plan.job_id())}}});
}

void Attempts::read_reports() {
  for (StartReport report{}; read(reports_.get(), &report, sizeof report) == sizeof report;) {
    const WorldId world = engine_->directory().world_of(report.rank);
    const auto found = attempts_.find(world);
    if (found == attempts_.end() || *found->second.is_killed) {
      if (report.child > 0) kill(report.child, SIGKILL);
    } else if (report.child < 0 || report.error != 0) {
      const std::string why =
          report.error != 0 ? std::generic_category().message(report.error) : report.text.data();
      end_step(world, {126, "its command could not be started: " + why});
    } else {
      found->second.command = report.child;
    }
  }
}

void Attempts::rank_moved(Rank rank, pid_t pid) {
  const auto found = attempts_.find(engine_->directory().world_of(rank));
  if (pid != 0 || found == attempts_.end()) return;
  process_ended(found->second);
  found->second.strays.rank_ended(rank, clock_.running());
}

void Attempts::child_ended(const EndedChild& child) {
  advance_clock();
  read_reports();
  for (auto& [world, attempt] : attempts_) {
    if (attempt.command == child.pid) {
      process_ended(attempt);
      return command_ended(world, child.wait_status);
    }
    if (!*attempt.is_killed && machine_->plan.limits.linger_s != 0 &&
        attempt.strays.child_ended(child, clock_.running()))
      process_ended(attempt);
  }
}

void Attempts::command_ended(WorldId world, int wait_status) {
  Attempt& attempt = attempts_.at(world);
  attempt.command = 0;
  const bool is_check = attempt.step == AttemptStep::kCheck;
  const Verdict verdict{
      WIFSIGNALED(wait_status) ? 128 + WTERMSIG(wait_status) : WEXITSTATUS(wait_status),
      formatted("its {} command {}", is_check ? "check" : "prepare",
                describe_wait_status(wait_status))};
  const auto number = protocol::AttemptId::of(engine_->directory().world(world)).number;
  const auto conclude = [=](const AttemptSpec& spec) {
    if (!is_check) spec.thread->start_afresh();
    if (is_check) kill_marked({spec.command_mark});
    write_output(spec);
    const EnsemblePlan& wishes = spec.machine->plan.ensemble;
    require_programs(spec, is_check ? wishes.check : wishes.prepare);
    if (wait_status != 0) return;
    // Later attempts will take their restart files from this one, and no longer from an earlier
    // one.
    if (is_check || number > 1) spec.folder->sync(is_check);
    if (!is_check) spec.folder->setup().note_prepared();
  };
  in_thread(world, conclude, [=, this] {
    is_check || wait_status != 0 ? conclude_step(world, verdict) : end_step(world, verdict);
  });
}

// A check that is under way may still finish the member, unless it is what has taken too long.
void Attempts::warn_attempt(WorldId world, AttemptCause cause) {
  Attempt& attempt = attempts_.at(world);
  attempt.dismiss_at = clock_.running() + (cause == AttemptCause::kStopped ? kPassOnStopAfter : 0s);
  attempt.doom_at = *attempt.dismiss_at + grace_;
  if (attempt.step == AttemptStep::kPrepare ||
      (attempt.step == AttemptStep::kCheck && cause == AttemptCause::kStalled))
    attempt.doom_at = clock_.running();
  attempt.is_spared = engine_->world_saves(world);
  for (const RankProcesses::View& view : ranks_.views()) {
    if (!attempt.is_spared || engine_->directory().world_of(view.rank) != world) continue;
    ranks_.spare(view.rank);
  }
}

// A scheduler signals every process. A script, a child or a program's own handler may then stop
// short, and the rank still exit with 0.
bool Attempts::may_have_had_signal(const Attempt& attempt) const {
  return had_sigterm_ || (attempt.dismiss_at && !attempt.is_spared);
}

// Ranks that have finalized may yet finish the member.
bool Attempts::has_saved(WorldId world, const Attempt& attempt) const {
  if (!attempt.dismiss_at || !engine_->world_saves(world) || attempt.step ||
      !engine_->has_saved(world))
    return false;
  return std::ranges::any_of(ranks_.views(), [&](const RankProcesses::View& view) {
    return engine_->directory().world_of(view.rank) == world && !engine_->rank_finalized(view.rank);
  });
}

void Attempts::kill_attempt(WorldId world, AttemptCause /*cause*/) {
  Attempt& attempt = attempts_.at(world);
  *attempt.is_killed = true;
  attempt.give_up_step_at = clock_.running() + kStepAfterKill;
  if (attempt.command != 0) kill(attempt.command, SIGKILL);
}

void Attempts::expect_close() {
  expects_close_ = true;
  engine_->close_slots();
}

void Attempts::process_ended(Attempt& attempt) {
  advance_clock();
  if (!*attempt.is_killed) attempt.judge_at = clock_.running() + kSignalLag;
  signals_->take_all();
  if (expects_close_ && !is_closed_) close();
}

void Attempts::close() {
  is_closed_ = true;
  engine_->close_slots();
  for (const auto& [world, attempt] : attempts_) watch(world, attempt);
}

void Attempts::note_signal(int signal) {
  const std::string why = formatted("signal {} ({}) may have cut it short, and no --check passed",
                                    signal, strsignal(signal));
  for (auto& [world, attempt] : attempts_) {
    attempt.had_warning_signal = true;
    attempt.strays.warned(signal);
    engine_->doubt_attempt(world, why);
  }
}

void Attempts::advance_clock() {
  if (clock_.advance() > 0s) woke_at_ = clock_.running();
}

void Attempts::tick() {
  advance_clock();
  const Time now = clock_.running();
  const auto is_due = [now](const std::optional<Time>& time) { return time && now >= *time; };
  std::vector<AttemptStrays*> strays;
  for (auto& [world, attempt] : attempts_) {
    strays.push_back(&attempt.strays);
    const WorldEntry& entry = engine_->directory().world(world);
    if (!attempt.dismiss_at) watch(world, attempt);
    if (attempt.dismiss_at && engine_->world_saves(world)) ranks_.spare(entry.first, entry.end);
    if (is_due(attempt.dismiss_at) && !is_closed_) ranks_.dismiss(entry.first, entry.end);
    if (!*attempt.is_killed && (is_due(attempt.doom_at) || has_saved(world, attempt)))
      engine_->doom_attempt(world, {});
    if (const auto verdict = attempt.verdict) conclude_step(world, *verdict);
    if (is_due(attempt.give_up_step_at) && attempt.step && !attempt.verdict)
      end_step(world, {.status = 1});
  }
  AttemptStrays::look_at(strays);
  if (now < next_watch_ || options_.stall_after_s == 0) return;
  next_watch_ = now + kWatchEvery;
  watch_stalls();
}

void Attempts::watch(WorldId world, const Attempt& attempt) {
  const std::string& host = machine_->plan.hosts[self_].name;
  const protocol::MachineHealth health = engine_->health(self_);
  const double limit = options_.attempt_timeout_s;
  if (is_closed_) {
    engine_->stop_attempt(world, AttemptCause::kStopped, host + " had SIGTERM");
  } else if (share_->holds().must_stop(
                 protocol::AttemptId::of(engine_->directory().world(world)).member)) {
    engine_->stop_attempt(world, AttemptCause::kStopped, protocol::ensemble::Holds::kReason);
  } else if (health.draining) {
    engine_->stop_attempt(world, AttemptCause::kDrained, host + " is draining");
  } else if (health.slowness && attempt.leaves_slow) {
    engine_->stop_attempt(world, AttemptCause::kSlow, host + " is slow");
  } else if (limit > 0 && clock_.running() - attempt.began >= from_seconds(limit)) {
    engine_->stop_attempt(world, AttemptCause::kStalled,
                          formatted("it ran for over {} s (--attempt-timeout)", limit));
  }
}

// A rank's own clock also counts the time for which the run was suspended.
void Attempts::watch_stalls() {
  const Directory& directory = engine_->directory();
  const Time limit = from_seconds(options_.stall_after_s);
  if (clock_.running() - woke_at_ < limit) return;
  for (const RankProcesses::View& view : ranks_.views()) {
    const wire::WaitNotice& notice = engine_->wait_notice(view.rank);
    if (notice.activity == wire::Activity::kSpare || notice.waited.load() < limit) continue;
    engine_->stop_attempt(
        directory.world_of(view.rank), AttemptCause::kStalled,
        formatted("rank {} spent over {} s in one call (--stall-after)",
                  number_of(directory.world_rank_of(view.rank)), options_.stall_after_s));
  }
}

}  // namespace tidelock::launch
