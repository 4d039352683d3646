#include "mpi/port/sigterm.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>

#include <array>
#include <csignal>

#include "mpi/port/channel.hpp"
#include "mpi/port/srun_task.hpp"

namespace tidelock::mpi::port {
namespace {

using Handler = void (*)(int, siginfo_t*, void*);
using Streams = std::array<pollfd, 2>;

constexpr int kLookEveryMs = 10;
constexpr int kLooks = 100;
constexpr int kFilterDiesWithinMs = 250;

pid_t rank_process = 0;
std::array<char, 64> output_file{};
std::atomic<bool> is_saver = false;
std::atomic<bool> stays = false;
bool has_heeded_sigterm = false;  // at some State or Queue call

bool is_installed(int signal, Handler handler) {
  struct sigaction action {};
  return sigaction(signal, nullptr, &action) == 0 && action.sa_sigaction == handler;
}

sigset_t only_sigterm() {
  sigset_t set;
  sigemptyset(&set);
  sigaddset(&set, SIGTERM);
  return set;
}

void install_if_fatal(int signal, Handler handler) {
  struct sigaction action {};
  if (sigaction(signal, nullptr, &action) != 0 || action.sa_handler != SIG_DFL) return;
  rank_process = getpid();
  action.sa_sigaction = handler;
  action.sa_mask = only_sigterm();
  action.sa_flags = SA_SIGINFO | SA_RESTART;
  sigaction(signal, &action, nullptr);
}

void die_of(int signal) {
  (void)std::signal(signal, SIG_DFL);
  (void)std::raise(signal);
}

// A team saves in order to leave its host.
bool may_save_at_sigterm() { return channel.page->folder_job != 0 || channel.page->teams != 0; }
bool may_be_spared() { return getpid() == rank_process && (is_saver || channel.page->has_savers); }
bool is_spared() {
  return channel.mailbox->is_spared || (is_saver && channel.page->is_saving_to_stop);
}

// A scheduler signals every process of a job at about the same time.
bool is_spared_soon() {
  for (int i = 0; i < kLooks && !is_spared(); ++i) ::poll(nullptr, 0, kLookEveryMs);
  return is_spared();
}

Streams look_at_streams(int wait_ms) {
  Streams streams{{{.fd = STDOUT_FILENO}, {.fd = STDERR_FILENO}}};
  ::poll(streams.data(), streams.size(), wait_ms);
  return streams;
}

bool has_dead_filter(const Streams& streams) {
  return ((streams[0].revents | streams[1].revents) & POLLERR) != 0;
}

// A stream whose filter has died joins the other, or else goes to a file.
void bypass_dead_filters(int wait_ms) {
  const Streams streams = look_at_streams(wait_ms);
  const auto other = std::ranges::find(streams, 0, &pollfd::revents);
  Fd file;
  for (const pollfd& stream : streams) {
    if ((stream.revents & POLLERR) == 0) continue;
    if (other == streams.end() && !file) {
      file = Fd(open(output_file.data(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
      if (!file) file = Fd(open("/dev/null", O_WRONLY | O_CLOEXEC));
    }
    dup2(file ? file.get() : other->fd, stream.fd);
  }
}

// Any signal that is not the whole host's kills the rank as it would have, a second later.
void on_sigterm(int signal, siginfo_t* info, void* /*context*/) {
  if (!is_installed(signal, on_sigterm)) return;  // a later handler has called this one
  const int error = errno;
  if (may_be_spared() && info->si_pid != channel.page->engine_pid && info->si_pid != rank_process) {
    channel.mailbox->has_ignored_sigterm = true;
    ++channel.page->ranks_in_sigterm;
    const bool goes_on = is_spared_soon();
    --channel.page->ranks_in_sigterm;
    // Python and Fortran end the program for a write that fails.
    if (goes_on) bypass_dead_filters(kFilterDiesWithinMs);
    errno = error;
    if (goes_on) return;
  }
  // A task that has saved exits with the job's status.
  if (getpid() == rank_process && (stays || is_spared()))
    stay_without_program(is_spared() ? 0 : 128 + signal);
  die_of(signal);
}

// What the program has written to any other pipe is lost, so its steps must not be saved. SIGTERM
// is blocked at first, or its handler could mend a stream before this has seen it broken.
void on_sigpipe(int signal, siginfo_t* /*info*/, void* /*context*/) {
  if (!is_installed(signal, on_sigpipe)) return;
  const int error = errno;
  if (!may_be_spared() || !has_dead_filter(look_at_streams(0))) return die_of(signal);
  const sigset_t term = only_sigterm();
  pthread_sigmask(SIG_UNBLOCK, &term, nullptr);
  is_spared_soon() ? bypass_dead_filters(0) : die_of(signal);
  errno = error;
}

// By a handler of its own, or by sigwait or signalfd.
bool may_heed_sigterm() {
  sigset_t blocked;
  pthread_sigmask(SIG_BLOCK, nullptr, &blocked);
  return !is_installed(SIGTERM, on_sigterm) || sigismember(&blocked, SIGTERM) != 0;
}

}  // namespace

void guard_against_sigterm() {
  if (!may_save_at_sigterm()) return;
  fmt::format_to(output_file.data(), "tidelock-rank{}.{}.out", channel.rank, getpid());
  install_if_fatal(SIGTERM, on_sigterm);
  install_if_fatal(SIGPIPE, on_sigpipe);
}

void note_saver() {
  static bool is_told = false;
  if (!std::exchange(is_told, true)) tell_engine(wire::Note{wire::Milestone::kSaves});
  if (!may_save_at_sigterm()) return;
  stays = true;
  // The program may have had a handler of its own for a while.
  if (!is_saver.exchange(true)) guard_against_sigterm();
  has_heeded_sigterm |= may_heed_sigterm();
}

void note_worker() { channel.mailbox->is_idle = true; }

void vouch_for_end() {
  channel.mailbox->is_deaf_to_sigterm = !has_heeded_sigterm && !may_heed_sigterm();
}

void stay_after_sigterm() {
  stays = true;
  install_if_fatal(SIGTERM, on_sigterm);
}

}  // namespace tidelock::mpi::port
