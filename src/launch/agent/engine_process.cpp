#include "launch/agent/engine_process.hpp"

#include <sys/wait.h>

#include <algorithm>
#include <boost/algorithm/string/join.hpp>
#include <csignal>

#include "launch/link/time_limit.hpp"
#include "launch/system/files.hpp"
#include "launch/system/process.hpp"
#include "protocol/attempt_host.hpp"

namespace tidelock::launch {
namespace {

constexpr Time kGrace = 4s;
// A second SIGTERM may spoil the ranks' saving, and whoever sent one to the launcher or the agent
// may be on the way to them. It is passed on only if the witness has had none this much later.
constexpr Time kPassOnWarningAfter = 250ms;
constexpr Time kPassOnEvictionAfter = 5s;

bool holds_command(const Strings& words, const Strings& command) {
  return boost::join(words, " ").find(boost::join(command, " ")) != std::string::npos;
}

}  // namespace

EngineProcess::EngineProcess(const Plan& plan, MachineParts parts, engine::Poller& poller,
                             const RunningClock& clock,
                             std::function<void(const std::string&, const Json&)> on_message)
    : clock_(clock),
      on_message_(std::move(on_message)),
      time_to_save_(from_seconds(plan.limits.grace_s)),
      is_share_(plan.self.has_value()),
      has_folder_(!plan.checkpoint_dir.empty()),
      is_ensemble_(plan.is_ensemble()),
      ranks_left_(plan.has_teams() ? 0 : std::ssize(parts.ranks)) {
  command_ = parts.ranks.empty() ? plan.programs[0].command : parts.ranks[0].executable->arguments;
  Pipe lifeline = make_pipe();
  parts.lifeline = std::move(lifeline.read);
  lifeline_ = std::move(lifeline.write);
  auto [own_end, engine_end] = socket_pair();
  parts.agent = std::move(engine_end);
  // The parts are closed here on return, so that the engine's death closes its port.
  pid_ = fork_group(parts.descriptors(), [&] {
    run_machine(plan, std::move(parts));
    return 0;
  });
  witness_.emplace(group_of_ranks(), Strings{});
  named_witness_.emplace(group_of_ranks(), command_);
  minder_.emplace(plan, pid_);
  channel_.emplace(poller, std::move(own_end),
                   Channel::Handlers{[this](const auto& type, const auto& message) {
                     this->on_message(type, message);
                   }});
}

void EngineProcess::on_message(const std::string& type, const Json& message) {
  if (type == "outcome") {
    outcome_ = message;
  } else if (type == "error") {
    outcome_ = {{"lost", message.at("reason")}, {"started", running_}};
  } else if (type == "process") {
    minder_->rank_runs_in(message.at("rank"), message.at("pid"));
    if (message.at("pid") == 0 && --ranks_left_ == 0) on_message_("no_ranks", message);
  } else if (type == "children") {
    has_children_ = message.at("any");
  } else if (type == "end_held") {
    hold_ = message.at("hold");
    last_finalized_ = message.at("finalized");
  } else if (type == "more_ranks") {
    ranks_left_ += message.at("count").get<std::int64_t>();
  } else if (type == "terminated") {
    if (!evicted_at_ && !warned_at_) evict();
  } else if (type == "attached") {
    follow_command(message.at("pid"));
  } else if (type == "abort") {
    abort_job(message);
  } else if (type == "fault") {
    signal_machine(message.at("kill") ? SIGKILL : SIGSTOP);
    silenced_ = true;
    resume_at_.reset();
    if (const double seconds = message.at("seconds"); seconds > 0) {
      resume_at_ = clock_.running() + from_seconds(seconds);
    }
  } else {
    running_ = running_ || type == "running";
    if (type == "saving") is_needed_ = message.at("is_needed");
    on_message_(type, message);
  }
}

bool EngineProcess::is_own(pid_t child) const {
  return (child == pid_ && !ended_) || (witness_ && witness_->pid() == child) ||
         (named_witness_ && named_witness_->pid() == child);
}

void EngineProcess::child_changed(pid_t pid, int wait_status) {
  if ((witness_ && witness_->testifies(pid, wait_status)) ||
      (named_witness_ && named_witness_->testifies(pid, wait_status) && ranks_bear_command())) {
    ranks_signalled_at_ = clock_.running();
  }
  if (pid != pid_ || ended_) return;
  stopped_ = WIFSTOPPED(wait_status);
  silenced_ &= stopped_;
  if (!stopped_ && !WIFCONTINUED(wait_status)) on_exit(wait_status);
}

// A prefix such as `env` or `nice` has gone from the arguments of a rank that runs its program.
void EngineProcess::follow_command(pid_t rank) {
  Strings words = arguments_of(rank);
  if (ended_ || warned_at_ || evicted_at_ || words.empty() || words == command_ ||
      !holds_command(command_, words))
    return;
  command_ = std::move(words);
  try {
    named_witness_.emplace(group_of_ranks(), command_);
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): two signals are the worst
  }
}

// One who picks processes by a script's name misses the programs that it has started.
bool EngineProcess::ranks_bear_command() const {
  return std::ranges::all_of(minder_->rank_pids(), [this](pid_t rank) {
    const Strings words = arguments_of(rank);
    return words.empty() || holds_command(words, command_);
  });
}

void EngineProcess::on_exit(int wait_status) {
  ended_ = true;
  witness_.reset();
  named_witness_.reset();
  channel_->drain();
  if (outcome_.contains("status")) {
    if (warned_at_) overrule(outcome_, warning_);
    return;
  }
  kill_group(pid_);
  if (!outcome_.is_null()) return;
  // SIGKILL is how machines crash, which the other machines report. Anything else is news.
  const bool plain = (running_ || !ordered_.is_null()) && WIFSIGNALED(wait_status) &&
                     WTERMSIG(wait_status) == SIGKILL;
  const std::string why = plain ? "" : "its engine " + describe_wait_status(wait_status);
  outcome_ = {{"lost", why}, {"started", running_}};
  if (!ordered_.is_null()) outcome_["ordered"] = ordered_;
}

void EngineProcess::pass_on_warning() {
  if (passed_on_ || (!warned_at_ && !evicted_at_)) return;
  const Time since = evicted_at_ ? *evicted_at_ : *warned_at_;
  const Time patience = evicted_at_ ? kPassOnEvictionAfter : kPassOnWarningAfter;
  const bool signalled = ranks_signalled_at_ && since - *ranks_signalled_at_ < kPassOnEvictionAfter;
  passed_on_ = signalled || clock_.running() - since >= patience;
  if (!passed_on_) return;
  if (evicted_at_ && !warned_at_ && !signalled) time_to_save_ += patience;
  channel_->send("warn", {{"signalled", signalled}});
}

void EngineProcess::keep_deadlines() {
  const Time now = clock_.running();
  if (run_by_ && now >= *run_by_) {
    run_by_.reset();
    if (stopped_) finish();
  }
  // It may be waiting for another job's folder, and has no rank that could save.
  if (warned_at_ && (has_folder_ || is_ensemble_) && !running_) abort_job(warning_);
  if (warned_at_ && warning_ends_job_) {
    if (now - *warned_at_ >= time_to_save_) abort_job(warning_);
  } else if (const auto since = warned_at_ ? warned_at_ : evicted_at_) {
    if ((ranks_left_ == 0 && !is_needed_) || now - *since >= time_to_save_) finish();
  }
}

void EngineProcess::tick() {
  pass_on_warning();
  keep_deadlines();
  if (kill_at_ && (clock_.running() >= *kill_at_ || stopped_ || !running_)) signal_machine(SIGKILL);
  if (resume_at_ && !suspended_ && clock_.running() >= *resume_at_) {
    signal_machine(SIGCONT);
    silenced_ = false;
    resume_at_.reset();
  }
  const EngineMinder::Remedy remedy =
      ended_ || suspended_ ? EngineMinder::Remedy::kNone : minder_->check(clock_.running());
  // A rank that was started as the engine stopped has missed the signal.
  if (remedy != EngineMinder::Remedy::kNone && silenced_) return signal_machine(SIGSTOP);
  if (remedy == EngineMinder::Remedy::kResume && stopped_) kill(pid_, SIGCONT);
  if (remedy == EngineMinder::Remedy::kKill) {
    outcome_ = {{"lost", "its engine was held stopped while its ranks ran"}, {"started", true}};
    signal_machine(SIGKILL);
  }
}

void EngineProcess::put_down(const std::string& why) {
  if (outcome_.is_null()) outcome_ = {{"lost", why}, {"started", false}};
  signal_machine(SIGKILL);
}

void EngineProcess::abort_job(const Json& verdict) {
  if (!ordered_.is_null() || ended_) return;
  ordered_ = {{"status", verdict.at("status")}, {"reason", verdict.at("reason")}};
  // Only the engine can tell the other hosts.
  if (is_share_ && std::exchange(stopped_, false)) kill(pid_, SIGCONT);
  channel_->send("abort", ordered_);
  finish();
}

void EngineProcess::finish() {
  if (!kill_at_) kill_at_ = clock_.running() + kGrace;
}

void EngineProcess::warn(const Json& verdict, bool is_member, bool ends_job, Time time_to_save) {
  // A host's own signal may turn out to be the whole job's.
  const bool is_wider = ends_job && !warning_ends_job_;
  if (ended_) return;
  if (warned_at_ && !is_wider) {
    if (ends_job && warning_.at("status") == 128 + SIGTERM) warning_ = verdict;
    return;
  }
  if (!warned_at_) warned_at_ = clock_.running();
  if (ends_job) time_to_save_ = time_to_save;
  warning_ = verdict;
  warning_ends_job_ = ends_job;
  if (ends_job)
    channel_->send("job_ending", {{"verdict", verdict}, {"seconds", to_seconds(time_to_save)}});
  resume_to_save(is_member, 0s);
}

void EngineProcess::evict() {
  if (!evicted_at_) {
    evicted_at_ = clock_.running();
    channel_->send("close_slots");
    resume_to_save(false, kSameSignal);  // the launcher may have had the signal too
  }
  if (clock_.running() - *evicted_at_ > kSameSignal) finish();
}

// A machine that stopped alone may have been expelled, and its ranks would save old work over new.
void EngineProcess::resume_to_save(bool is_member, Time patience) {
  if (!running_) finish();
  if (!kill_at_ && (is_member || (suspended_ && !stopped_before_))) return suspend(false);
  run_by_ = clock_.running() + patience;
}

void EngineProcess::suspend(bool suspended) {
  if (suspended && (warned_at_ || evicted_at_)) return;
  if (kill_at_ && stopped_) return;  // the next tick kills it
  if (!std::exchange(suspended_, suspended)) stopped_before_ = stopped_;
  signal_machine(suspended ? SIGSTOP : SIGCONT);
  if (!suspended) stopped_ = false;
}

void EngineProcess::signal_ranks(int signal) { channel_->send("signal", {{"signal", signal}}); }

void EngineProcess::release_end(std::uint64_t hold) {
  if (hold_ != 0 && hold == hold_)
    channel_->send("release_end", {{"hold", std::exchange(hold_, 0)}});
}

void EngineProcess::signal_machine(int signal) const {
  if (ended_) return;
  // A wrapper such as `timeout` takes its rank out of the machine's process group.
  for (const pid_t rank : minder_->rank_pids()) {
    if (getpgid(rank) != pid_ && getsid(rank) == getsid(0)) kill(rank, signal);
  }
  kill(-pid_, signal);
  if (!is_ensemble_) return;
  for (const pid_t each : descendants_of(pid_)) {
    const pid_t group = getpgid(each);
    if (group > 0 && group != pid_ && getsid(each) == getsid(0)) killpg(group, signal);
  }
}

}  // namespace tidelock::launch
