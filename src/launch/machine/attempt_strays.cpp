#include "launch/machine/attempt_strays.hpp"

#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>

#include "launch/system/process.hpp"

namespace tidelock::launch {
namespace {

bool is_from_kernel(int signal) {
  constexpr std::array kAll{SIGSEGV, SIGBUS, SIGABRT, SIGFPE, SIGILL, SIGXCPU, SIGXFSZ};
  return std::ranges::count(kAll, signal) > 0;
}

// A shell passes on its child's death as 128 plus the signal. SIGPIPE follows the end of a reader,
// which is judged by itself.
int signal_behind(int wait_status) {
  if (WIFSIGNALED(wait_status)) return WTERMSIG(wait_status) == SIGPIPE ? 0 : WTERMSIG(wait_status);
  const int signal = WEXITSTATUS(wait_status) - 128;
  return signal == SIGKILL || signal == SIGTERM || is_from_kernel(signal) ? signal : 0;
}

}  // namespace

// A script may end its own monitor, up to its last command. The kernel does not tell who sent a
// signal, but only one that was held off can take effect much later.
bool AttemptStrays::Family::may_have_sent(pid_t pid, int signal, bool has_exited, Time now) const {
  constexpr Time kTimeToTidy = 5s;  // for one that catches the signal, and then raises it again
  const auto known = orphaned_at.find(pid);
  const bool is_known = known != orphaned_at.end();
  const Time alone = now - (is_known ? known->second : last_end);
  if ((is_known || is_seen) && !held_off[signal - 1]) return alone < kSignalLag;
  return alone < kTimeToTidy || (has_exited && signal == SIGTERM);
}

void AttemptStrays::stray_ended(Rank rank, pid_t pid, int wait_status, Time now) {
  any_has_ended_ = true;
  const int signal = signal_behind(wait_status);
  bool is_cut_short = is_from_kernel(signal);
  if (const auto found = families_.find(rank); found != families_.end()) {
    Family& family = found->second;
    is_cut_short |= signal != 0 && !family.may_have_sent(pid, signal, WIFEXITED(wait_status), now);
    if (const int own = unwrap_wait_status(wait_status); WIFSIGNALED(own))
      family.died_of.insert(WTERMSIG(own));
    family.last_end = now;
    family.is_seen = false;
    family.orphaned_at.erase(pid);
  }
  if (is_cut_short && fatal_signal_ == 0) fatal_signal_ = signal;
}

void AttemptStrays::warned(int signal) {
  for (auto& [rank, family] : families_) family.warnings.insert(signal);
}

int AttemptStrays::fatal_signal() const {
  if (fatal_signal_ != 0) return fatal_signal_;
  for (const auto& [rank, family] : families_) {
    const auto found = std::ranges::find_first_of(family.died_of, family.warnings);
    if (found != family.died_of.end()) return *found;
  }
  return 0;
}

std::vector<Rank> AttemptStrays::unseen() const {
  std::vector<Rank> ranks;
  for (const auto& [rank, family] : families_) {
    if (!family.is_seen) ranks.push_back(rank);
  }
  return ranks;
}

void AttemptStrays::seen(Rank rank, const MarkedSight& sight) {
  Family& family = families_.at(rank);
  for (const pid_t child : sight.children) family.orphaned_at.try_emplace(child, family.last_end);
  family.held_off |= sight.held_off;
  family.is_seen = true;
}

}  // namespace tidelock::launch
