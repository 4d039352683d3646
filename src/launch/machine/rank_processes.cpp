#include "launch/machine/rank_processes.hpp"

#include <fmt/format.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <thread>

#include "base/clock.hpp"
#include "launch/machine/start_rank.hpp"

namespace tidelock::launch {
namespace {

constexpr Time kStartSlice = 5ms;  // of the engine's time, between its turns
// The kernel tells only a parent of a stop, so a process under a wrapper has to be looked at.
constexpr Time kPollInterval = 200ms;
// A wrapper usually ends right after its program, and its status then tells how that ended.
constexpr Time kWrapperGrace = 40ms;
constexpr Time kTerminateGrace = 1s;

// Shells report a child's death by a signal as 128 plus the signal.
int unwrap(int wait_status) {
  const int code = WIFEXITED(wait_status) ? WEXITSTATUS(wait_status) : 0;
  return code > 128 && code < 128 + NSIG ? W_EXITCODE(0, code - 128) : wait_status;
}

}  // namespace

RankProcesses::RankProcesses(std::vector<RankSpec> specs) {
  for (RankSpec& spec : specs) {
    const Rank rank = spec.rank;
    processes_[rank].spec = std::move(spec);
  }
  next_to_start_ = processes_.begin();
}

void RankProcesses::prepare(engine::Engine& engine) {
  engine_ = &engine;
  engine::Poller& poller = engine.poller();
  adopt_orphans();
  child_signals_.emplace(poller, std::initializer_list<int>{SIGCHLD}, [this](int) {
    reap_children([this](pid_t pid, int status) { on_child(pid, status); });
  });
  start_failures_ = make_pipe();
  set_nonblocking(start_failures_.read.get());
  poller.watch(start_failures_.read.get(), EPOLLIN, [this](std::uint32_t) { on_start_failure(); });
}

void RankProcesses::start() {
  always_ready_ = Fd(checked(eventfd(1, EFD_CLOEXEC), "eventfd"));
  engine_->poller().watch(always_ready_.get(), EPOLLIN, [this](std::uint32_t) { start_some(); });
}

void RankProcesses::start_some() {
  const std::vector<int> inherited = engine_->rank_descriptors();
  const Time deadline = read_clock() + kStartSlice;
  for (; next_to_start_ != processes_.end(); ++next_to_start_) {
    if (read_clock() > deadline) return;
    auto& [rank, process] = *next_to_start_;
    try {
      process.child = start_rank(process.spec, engine_->rank_environment(rank), inherited,
                                 start_failures_.write.get());
    } catch (const std::system_error& error) {
      engine_->abort_job({1, fmt::format("cannot start rank {}: {}", rank, error.what())});
      break;
    }
    by_child_[process.child] = &process;
    for (Fd* fd : {&process.spec.input, &process.spec.output, &process.spec.errors}) fd->reset();
  }
  engine_->poller().forget(always_ready_.get());
}

void RankProcesses::on_start_failure() {
  StartFailure failure{};
  if (read(start_failures_.read.get(), &failure, sizeof failure) != sizeof failure) return;
  const std::string& name = processes_.at(failure.rank).spec.executable->arguments[0];
  const char* why = failure.error == ENOENT ? "its interpreter or loader does not exist"
                                            : std::strerror(failure.error);
  engine_->abort_job({126, fmt::format("cannot run {}: {}", name, why)});
}

void RankProcesses::on_child(pid_t pid, int wait_status) {
  const auto found = by_child_.find(pid);
  if (found == by_child_.end()) return;  // an adopted orphan
  Process& process = *found->second;
  if (WIFSTOPPED(wait_status) || WIFCONTINUED(wait_status)) {
    if (process.inner == 0) set_stopped(process, WIFSTOPPED(wait_status));
    return;
  }
  by_child_.erase(found);
  process.child = 0;
  on_start_failure();  // it explains the exit, so it goes first
  // Failure is final, so a rank must not outlive its wrapper.
  if (process.inner_running) kill(process.inner, SIGKILL);
  forget_inner(process);
  if (process.inner != 0 && !engine_->rank_finalized(process.spec.rank)) {
    wait_status = wait_status_of(process.inner_watch).value_or(unwrap(wait_status));
  }
  set_ended(process, wait_status);
}

void RankProcesses::attached(Rank rank, pid_t pid) {
  Process& process = processes_.at(rank);
  if (pid == process.child || process.inner != 0 || process.ended) return;
  process.inner = pid;
  process.inner_watch = watch_process(pid);
  if (!process.inner_watch) {
    process.inner_ended_at = read_clock();
    return;
  }
  process.inner_running = true;
  engine_->poller().watch(process.inner_watch.get(), EPOLLIN, [this, &process](std::uint32_t) {
    forget_inner(process);
    process.inner_ended_at = read_clock();
  });
}

void RankProcesses::forget_inner(Process& process) {
  if (std::exchange(process.inner_running, false)) {
    engine_->poller().forget(process.inner_watch.get());
  }
}

void RankProcesses::tick(Time now) {
  const bool poll = now >= next_poll_;
  if (poll) next_poll_ = now + kPollInterval;
  for (auto& [rank, process] : processes_) {
    if (poll && process.inner_running) {
      if (const auto state = process_state(process.inner)) set_stopped(process, state->stopped);
    }
    if (process.inner_ended_at && now - *process.inner_ended_at >= kWrapperGrace) {
      process.inner_ended_at.reset();
      // After MPI_Finalize the wrapper may have work of its own, which the job waits for.
      if (engine_->rank_finalized(rank)) continue;
      set_ended(process, wait_status_of(process.inner_watch).value_or(W_EXITCODE(0, SIGKILL)));
    }
  }
}

void RankProcesses::set_stopped(Process& process, bool stopped) {
  if (process.ended || std::exchange(process.stopped, stopped) == stopped) return;
  if (stopped) {
    engine_->rank_stopped(process.spec.rank);
  } else {
    engine_->rank_continued(process.spec.rank);
  }
}

void RankProcesses::set_ended(Process& process, int wait_status) {
  if (!std::exchange(process.ended, true)) engine_->rank_ended(process.spec.rank, wait_status);
}

bool RankProcesses::signal(Rank rank, int signal) {
  const auto found = processes_.find(rank);
  if (found == processes_.end() || found->second.ended) return false;
  const Process& process = found->second;
  const pid_t pid = process.inner_running ? process.inner : process.child;
  return pid != 0 && kill(pid, signal) == 0;
}

void RankProcesses::signal_all(int signal) {
  for (const auto& [rank, process] : processes_) this->signal(rank, signal);
}

void RankProcesses::dismiss() {
  for (auto& [rank, process] : processes_) {
    if (!process.dismissed) process.dismissed = signal(rank, process.stopped ? SIGKILL : SIGTERM);
  }
}

void RankProcesses::terminate() {
  dismiss();
  // A wrapper whose program was dismissed early may still be cleaning up.
  std::erase_if(by_child_,
                [](const auto& entry) { return entry.second->ended && !entry.second->dismissed; });
  const Time deadline = read_clock() + kTerminateGrace;
  while (!by_child_.empty() && read_clock() < deadline) {
    std::this_thread::sleep_for(2ms);
    reap_children([this](pid_t pid, int) { by_child_.erase(pid); });
  }
}

}  // namespace tidelock::launch
