#include "launch/machine/rank_processes.hpp"

#include <sys/epoll.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <thread>

#include "base/clock.hpp"
#include "base/file_identity.hpp"
#include "base/format.hpp"
#include "wire/exit_record.hpp"

namespace tidelock::launch {
namespace {

// A look takes about 40 µs. The longer interval is for a running child, whose stop by a signal the
// kernel reports. With timing::kPauseLimit it must stay well within the 5 s for a reclaim.
constexpr Time kLookInterval = 200ms;
constexpr Time kChildLookInterval = 800ms;
constexpr Time kTellHaltAfter = 5s;
// A wrapper usually ends right after its program, and its status then tells how that ended.
constexpr Time kWrapperGrace = 40ms;
// A scheduler's SIGTERM kills a script whose program has yet to save. The agent's word of such a
// signal may come this much later.
constexpr Time kWarningGrace = 1s;
constexpr Time kTerminateGrace = 1s;

// A process and its descendants. Each is stopped first, or it could fork one that is missed.
std::vector<pid_t> stop_family(pid_t root) {
  std::vector<pid_t> family;
  for (std::vector<pid_t> found{root}; !found.empty();) {
    for (const pid_t pid : found) kill(pid, SIGSTOP);
    family.insert(family.end(), found.begin(), found.end());
    found = descendants_of(root);
    std::erase_if(found, [&](pid_t pid) { return std::ranges::count(family, pid) > 0; });
  }
  return family;
}

std::string describe_error(int error) {
  return formatted("{}{}", std::strerror(error), error == EAGAIN ? "; raise ulimit -u" : "");
}

}  // namespace

RankProcesses::RankProcesses(std::vector<RankSpec> specs, Handlers handlers)
    : handlers_(std::move(handlers)), unstarted_(std::move(specs)) {
  for (const RankSpec& spec : unstarted_) {
    processes_[spec.rank] = {.rank = spec.rank};
  }
}

void RankProcesses::prepare(const Plan& plan, engine::Engine& engine) {
  engine_ = &engine;
  has_srun_tasks_ = !plan.srun_tasks.empty();
  is_ensemble_ = plan.is_ensemble();
  has_attempts_ = plan.has_attempts();
  if (plan.world_size() > 1) trap_.emplace(plan, engine);
  descriptor_server_.emplace(engine);
  settings_ = {formatted("{}={}", kJobVariable, plan.job_id()), descriptor_server_->setting()};
  engine::Poller& poller = engine.poller();
  adopt_orphans();
  child_signals_.emplace(poller, std::initializer_list<int>{SIGCHLD}, [this](int) { reap(); });
}

void RankProcesses::start(int lifeline) {
  std::vector<int> inherited = engine_->rank_descriptors();
  for (const int fd : inherited)
    settings_.push_back(identity_variable(fd) + "=" + file_identity(fd));
  inherited.push_back(lifeline);
  if (trap_) trap_->set_for(inherited, settings_);
  Pipe pipe = make_pipe();
  reports_ = std::move(pipe.read);
  set_nonblocking(reports_.get());
  starter_.emplace(inherited, std::move(pipe.write));
  engine_->poller().watch(reports_.get(), EPOLLIN, [this](std::uint32_t) { read_reports(); });

  std::vector<RankStart> starts;
  for (RankSpec& spec : std::exchange(unstarted_, {})) {
    const auto kept = std::make_shared<RankSpec>(std::move(spec));
    starts.push_back({kept->rank, [kept] { return std::move(*kept); }});
  }
  hand_to_starter(std::move(starts));
}

void RankProcesses::start_later(std::vector<RankStart> starts) {
  for (const RankStart& each : starts)
    processes_[each.rank] = {.rank = each.rank, .is_later = true};
  hand_to_starter(std::move(starts));
}

void RankProcesses::hand_to_starter(std::vector<RankStart> starts) {
  std::vector<Rank> ranks;
  for (RankStart& each : starts) {
    ranks.push_back(each.rank);
    each.settings = engine_->rank_environment(each.rank);
    each.settings.insert(each.settings.end(), settings_.begin(), settings_.end());
  }
  try {
    starter_->start(std::move(starts));
  } catch (const std::system_error& error) {
    for (const Rank rank : ranks) give_up_starting(rank, describe_error(error.code().value()));
  }
}

void RankProcesses::give_up_starting(Rank rank, const std::string& why) {
  Process& process = processes_.at(rank);
  if (!process.is_later) {
    return engine_->abort_job({1, formatted("cannot start rank {}: {}", rank, why)});
  }
  handlers_.not_started(rank, why);
  set_ended(process, W_EXITCODE(126, 0));
}

// A report is written before its child does anything else, so it must be read before any news of
// it.
void RankProcesses::read_reports() {
  for (StartReport report{}; read(reports_.get(), &report, sizeof report) == sizeof report;) {
    Process& process = processes_.at(report.rank);
    if (report.child < 0) {
      give_up_starting(report.rank,
                       report.error != 0 ? describe_error(report.error) : report.text.data());
    } else if (report.error != 0) {
      const char* why = report.error == ENOENT ? "its interpreter or loader does not exist"
                                               : std::strerror(report.error);
      const std::string reason = formatted("cannot run {}: {}", report.text.data(), why);
      process.is_later ? handlers_.not_started(report.rank, reason)
                       : engine_->abort_job({126, reason});
    } else {
      process.child = report.child;
      by_child_[process.child] = &process;
      follow(process, process.child);
      if (process.doomed) kill_rank(report.rank);
    }
  }
}

void RankProcesses::reap() {
  EndedChild child;
  const auto look = [&](pid_t pid) {
    child = by_child_.contains(pid) ? EndedChild{pid}
                                    : EndedChild{pid, 0, program_name_of(pid), mark_of(pid)};
  };
  const auto take = [&](pid_t /*pid*/, int wait_status) {
    child.wait_status = wait_status;
    on_child(child);
  };
  reap_children(take, look);
}

void RankProcesses::on_child(const EndedChild& child) {
  const pid_t pid = child.pid;
  const int wait_status = child.wait_status;
  read_reports();
  const auto found = by_child_.find(pid);
  if (found == by_child_.end()) {  // an adopted orphan, or an attempt's command
    if (!WIFEXITED(wait_status) && !WIFSIGNALED(wait_status)) return;
    for (auto& [rank, process] : processes_) {
      if (process.inner != pid || process.ended) continue;
      if (process.inner_running && !process.unwrapped_at) process.ended_at = read_clock();
      forget_inner(process);
      process.wait_status = wait_status;
    }
    return handlers_.other_child_ended(child);
  }
  Process& process = *found->second;
  if (WIFSTOPPED(wait_status) || WIFCONTINUED(wait_status)) {
    if (process.inner == 0)
      set_halt(process, WIFSTOPPED(wait_status) ? Halt::kSignal : Halt::kNone);
    return;
  }
  by_child_.erase(found);
  process.child = 0;
  if (process.inner_running && WIFSIGNALED(wait_status) && WTERMSIG(wait_status) == SIGTERM) {
    process.unwrapped_at = clock_.running();
  } else {
    conclude(process, wait_status);
  }
}

// A proxy exits once its task no longer runs the program. The task then waits for the job's end.
// This is also called once the engine has gone.
bool RankProcesses::spare_srun_task(Process& process, int wait_status) const {
  if (!has_srun_tasks_ || process.is_later || !WIFEXITED(wait_status)) return false;
  untether(process.inner_tether);
  return true;
}

// For one that has ended under a wrapper. The kernel's word counts first, and then the program's.
// One that died without a word had a signal, and a shell passes on which.
int RankProcesses::status_of_program(const Process& process, int wrappers_status) const {
  if (const auto told = wait_status_of(process.inner_watch)) return *told;
  if (process.wait_status) return *process.wait_status;
  const int passed_on = unwrap_wait_status(wrappers_status);
  const int recorded = engine_->recorded_status(process.rank).value_or(passed_on);
  return recorded == wire::ExitRecord::kUnsaid && WIFSIGNALED(passed_on) ? passed_on : recorded;
}

void RankProcesses::conclude(Process& process, int wait_status) {
  if (spare_srun_task(process, wait_status)) forget_inner(process);
  process.unwrapped_at.reset();
  const auto sight = process.inner_running ? process.probe->look() : std::nullopt;
  const bool was_abandoned = sight && sight->halt < Halt::kCoreDump;
  // Failure is final, so a rank must not outlive its wrapper.
  if (process.inner_running) kill(process.inner, SIGKILL);
  forget_inner(process);
  if (process.ended) return;
  // MPI_Init waits for nobody, so a program can end before the engine has heard of it.
  const bool is_wrapped =
      process.attached ? process.inner != 0 : engine_->recorded_status(process.rank).has_value();
  // An attempt starts again if what its script ran was killed, also before or after the program.
  if (has_attempts_ && wait_status == W_EXITCODE(128 + SIGKILL, 0) &&
      (is_wrapped ? status_of_program(process, wait_status) == 0 : !process.attached))
    wait_status = unwrap_wait_status(wait_status);
  if (!is_wrapped) return set_ended(process, wait_status);
  if (!engine_->rank_has_left(process.rank)) {
    return set_ended(process, was_abandoned ? unwrap_wait_status(wait_status)
                                            : status_of_program(process, wait_status));
  }
  // Both must have ended well. An attempt starts again if its program was killed.
  const int own = status_of_program(process, wait_status);
  set_ended(process, wait_status == 0 || (has_attempts_ && WIFSIGNALED(own)) ? own : wait_status);
}

void RankProcesses::attached(Rank rank, pid_t pid) {
  read_reports();
  const auto found = processes_.find(rank);
  if (found == processes_.end() || found->second.ended) {
    kill(pid, SIGKILL);  // failure is final
    return;
  }
  Process& process = found->second;
  process.attached = true;
  if (pid == process.child || process.inner != 0) return;
  process.inner = pid;
  process.inner_running = true;
  process.inner_tether = tether(pid);
  follow(process, pid);
  // This only brings the news of its end sooner than a look would.
  process.inner_watch = watch_process(pid);
  if (!process.inner_watch) return;
  engine_->poller().watch(process.inner_watch.get(), EPOLLIN,
                          [this, &process](std::uint32_t) { on_unreaped_end(process); });
}

// The status goes to a wrapper or a debugger, which may be in no hurry to pass it on.
void RankProcesses::on_unreaped_end(Process& process) {
  if (process.probe) process.wait_status = zombie_status(process.probe->pid());
  forget_inner(process);
  process.ended_at = read_clock();
}

void RankProcesses::forget_inner(Process& process) {
  process.probe.reset();
  if (std::exchange(process.inner_running, false) && process.inner_watch) {
    engine_->poller().forget(process.inner_watch.get());
  }
}

void RankProcesses::follow(Process& process, pid_t pid) {
  constexpr Rank kShifts = 40;  // so that no tick looks at all the ranks
  process.probe.emplace(pid);
  process.next_look = read_clock() + (process.inner == 0 ? kChildLookInterval : kLookInterval) *
                                         (process.rank % kShifts + 1) / kShifts;
  handlers_.moved(process.rank, pid);
}

void RankProcesses::look_at(Process& process) {
  const auto sight = process.probe->look();
  if (!sight) return;
  // A rank that has been killed and is still held at the next look may never end.
  const bool hopeless = sight->halt == Halt::kStuck && process.halt == Halt::kStuck;
  if (sight->halt == Halt::kEnded || hopeless) {
    reap();
    if (process.probe) on_unreaped_end(process);
    return;
  }
  // Only a debugger or a wrapper can hide from the engine that a stop has ended and another begun.
  const bool told_by_kernel = process.inner == 0 && sight->halt == Halt::kSignal;
  if (sight->has_run && !told_by_kernel) set_halt(process, Halt::kNone);
  set_halt(process, sight->halt);
}

std::vector<RankProcesses::View> RankProcesses::views() const {
  const Time now = clock_.running();
  std::vector<View> all;
  for (const auto& [rank, process] : processes_) {
    if (process.ended || (process.child == 0 && !process.inner_running)) continue;
    const pid_t pid = process.probe ? process.probe->pid() : process.child;
    all.push_back({rank, pid, process.halt, now - process.halted_at,
                   now - process.finalized_at.value_or(now)});
  }
  return all;
}

void RankProcesses::tick(Time now) {
  clock_.advance();
  if (warned_) dismiss();
  std::erase_if(processes_, [](const auto& entry) {
    const Process& process = entry.second;
    return process.ended && process.child == 0 && !process.inner_running;
  });
  for (auto& [rank, process] : processes_) {
    if (process.probe && now >= process.next_look) {
      look_at(process);
      if (!process.finalized_at && engine_->rank_finalized(rank))
        process.finalized_at = clock_.running();
      const bool running_child = process.inner == 0 && process.halt == Halt::kNone;
      process.next_look = now + (running_child ? kChildLookInterval : kLookInterval);
    }
    if (process.unwrapped_at &&
        (!process.inner_running ||
         (!warned_ && clock_.running() - *process.unwrapped_at > kWarningGrace))) {
      const bool is_own = job_is_ending_ && process.wait_status && !is_ensemble_;
      conclude(process, is_own ? *process.wait_status : W_EXITCODE(0, SIGTERM));
    }
    const Time halted_for = clock_.running() - process.halted_at;
    if (process.halt != Halt::kNone && !process.ended && halted_for >= kTellHaltAfter &&
        !std::exchange(process.halt_told, true)) {
      handlers_.halted(rank, process.halt, halted_for);
    }
    if (process.ended_at && now - *process.ended_at >= kWrapperGrace) {
      process.ended_at.reset();
      // After MPI_Finalize the wrapper may have work of its own, which the job waits for.
      if (process.ended || engine_->rank_has_left(rank)) continue;
      set_ended(process, process.inner != 0 ? status_of_program(process, W_EXITCODE(0, SIGKILL))
                                            : process.wait_status.value_or(W_EXITCODE(0, SIGKILL)));
    }
  }
}

void RankProcesses::set_halt(Process& process, Halt halt) {
  const bool stopped = halt != Halt::kNone;
  if (process.ended || (std::exchange(process.halt, halt) != Halt::kNone) == stopped) return;
  if (stopped) {
    process.halted_at = clock_.running();
    engine_->rank_stopped(process.rank);
  } else {
    if (std::exchange(process.halt_told, false))
      handlers_.halted(process.rank, halt, clock_.running() - process.halted_at);
    engine_->rank_continued(process.rank);
  }
}

bool RankProcesses::have_all_ended() const {
  return std::ranges::all_of(processes_, [](const auto& entry) { return entry.second.ended; });
}

// Nothing vouches for the steps of a script, nor for the children of a program that had the signal.
// This process has it too if a scheduler signals the whole host.
bool RankProcesses::may_be_cut_short(const Process& process) const {
  return process.inner != 0 || process.dismissed || !engine_->is_deaf_to_sigterm(process.rank) ||
         engine_->has_ignored_sigterm(process.rank) || is_pending(SIGTERM);
}

void RankProcesses::set_ended(Process& process, int wait_status) {
  if (std::exchange(process.ended, true)) return;
  ended_.push_back(process.rank);
  // What an attempt takes along is judged with that attempt.
  any_has_failed_ |=
      !has_attempts_ &&
      (wait_status != 0 || (process.attached && !engine_->rank_finalized(process.rank)));
  if (wait_status != 0 || may_be_cut_short(process)) engine_->doubt_end(process.rank);
  handlers_.moved(process.rank, 0);
  if (!has_attempts_ && have_all_ended() && has_children()) engine_->note_leftovers(process.rank);
  engine_->rank_ended(process.rank, wait_status);
}

bool RankProcesses::signal(Rank rank, int signal) {
  const auto found = processes_.find(rank);
  if (found == processes_.end() || found->second.ended) return false;
  const Process& process = found->second;
  const pid_t pid = process.inner_running ? process.inner : process.child;
  return pid != 0 && kill(pid, signal) == 0;
}

bool RankProcesses::strike(Rank rank, int signal) {
  const auto found = processes_.find(rank);
  if (found == processes_.end() || found->second.ended) return false;
  Process& process = found->second;
  std::vector<pid_t> family;
  if (signal == SIGCONT) {
    family = std::exchange(process.paused, {});
  } else if (!process.attached && process.child != 0) {
    family = stop_family(process.child);
    if (signal == SIGSTOP) process.paused = family;
  }
  const bool struck = this->signal(rank, signal);
  for (const pid_t pid : family) kill(pid, signal);
  return struck;
}

// An attempt's own thread ends the descendants of its ranks.
void RankProcesses::kill_rank(Rank rank) {
  const auto found = processes_.find(rank);
  if (found == processes_.end()) return;
  found->second.doomed = true;
  // The task's program has ended, and its proxy is about to hear of that.
  if (has_srun_tasks_ && !found->second.is_later && found->second.inner_running &&
      runs_own_program(found->second.inner))
    return;
  if (is_ensemble_ && found->second.child != 0) kill(found->second.child, SIGKILL);
  is_ensemble_ ? signal(rank, SIGKILL) : strike(rank, SIGKILL);
}

void RankProcesses::kill_scripts(Rank first, Rank end) {
  for (auto each = processes_.lower_bound(first); each != processes_.lower_bound(end); ++each) {
    if (each->second.inner != 0 && each->second.child != 0) kill(each->second.child, SIGKILL);
  }
}

void RankProcesses::signal_all(int signal) {
  for (const auto& [rank, process] : processes_) this->signal(rank, signal);
}

bool RankProcesses::can_save(const Process& process) const {
  return process.halt == Halt::kNone || (warned_ && process.halt == Halt::kSignal);
}

void RankProcesses::dismiss(Rank first, Rank end) {
  for (auto& [rank, process] : processes_) {
    if (rank >= first && rank < end && !process.dismissed && !process.spared)
      process.dismissed = signal(rank, can_save(process) ? SIGTERM : SIGKILL);
  }
}

void RankProcesses::spare(Rank rank) {
  const auto found = processes_.find(rank);
  if (found == processes_.end() || found->second.ended) return;
  found->second.spared = true;
  engine_->note_spared(rank, true);
}

void RankProcesses::spare(Rank first, Rank end) {
  for (auto each = processes_.lower_bound(first); each != processes_.lower_bound(end); ++each)
    spare(each->first);
}

void RankProcesses::stop_sparing(Rank rank) {
  Process& process = processes_.at(rank);
  if (!std::exchange(process.spared, false)) return;
  engine_->note_spared(rank, false);
  if (engine_->has_ignored_sigterm(rank) || (warned_ && !process.dismissed))
    process.dismissed = signal(rank, can_save(process) ? SIGTERM : SIGKILL);
}

bool RankProcesses::are_all_spared() const {
  return std::ranges::all_of(
      processes_, [](const auto& each) { return each.second.spared || each.second.ended; });
}

void RankProcesses::dismiss_for_good() {
  for (auto& [rank, process] : processes_) {
    if (!process.spared || process.ended) continue;
    if (has_srun_tasks_) {  // so that each can exit with the job's status
      process.spared = process.dismissed = false;
      continue;
    }
    // Its script first, which would go on as if the program had finished.
    if (process.child != 0) kill(process.child, SIGKILL);
    signal(rank, SIGKILL);
    process.dismissed = true;
  }
  dismiss();
}

void RankProcesses::warn(bool signalled) {
  warned_ = true;
  for (auto& [rank, process] : processes_) {
    const bool runs = process.child != 0 || process.inner_running;
    if (signalled && runs && can_save(process)) process.dismissed = true;
    if (process.halt == Halt::kSignal) strike(rank, SIGCONT);
  }
  dismiss();
}

void RankProcesses::terminate() {
  starter_.reset();
  dismiss_for_good();
  // A wrapper whose program was dismissed early may still be cleaning up.
  std::erase_if(by_child_,
                [](const auto& entry) { return entry.second->ended && !entry.second->dismissed; });
  const Time deadline = read_clock() + kTerminateGrace;
  while (!by_child_.empty() && read_clock() < deadline) {
    std::this_thread::sleep_for(2ms);
    reap_children([this](pid_t pid, int status) {
      if (const auto child = by_child_.extract(pid)) spare_srun_task(*child.mapped(), status);
    });
  }
}

}  // namespace tidelock::launch
