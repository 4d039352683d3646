#include "launch/machine/attempt_strays.hpp"

#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>

namespace tidelock::launch {

// A script may end its own monitor, up to its last command. The kernel does not tell who sent a
// signal, so one counts as the script's if that was still there to send it. SIGPIPE follows the end
// of a reader, which is judged by itself.
void AttemptStrays::stray_ended(Rank rank, int wait_status, Time now) {
  constexpr Time kTimeToTidy = 5s;  // for one that catches the signal, and then raises it again
  constexpr std::array kFromKernel{SIGSEGV, SIGBUS, SIGABRT, SIGFPE, SIGILL, SIGXCPU, SIGXFSZ};
  any_has_ended_ = true;
  const auto last = last_end_.find(rank);
  const int signal = WIFSIGNALED(wait_status) ? WTERMSIG(wait_status) : 0;
  const Time time_to_die = signal == SIGKILL ? kSignalLag : kTimeToTidy;
  const bool may_be_own =
      last == last_end_.end() || now - std::exchange(last->second, now) < time_to_die;
  if (fatal_signal_ != 0 || signal == SIGPIPE) return;
  if (!may_be_own || std::ranges::count(kFromKernel, signal) > 0) fatal_signal_ = signal;
}

}  // namespace tidelock::launch
