#include "launch/machine/strays.hpp"

#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>

#include "base/format.hpp"
#include "launch/system/process.hpp"

namespace tidelock::launch {
namespace {

bool is_from_kernel(int signal) {
  constexpr std::array kAll{SIGSEGV, SIGBUS, SIGABRT, SIGFPE, SIGILL, SIGXCPU, SIGXFSZ};
  return std::ranges::count(kAll, signal) > 0;
}

// grep gives 1 if it has passed no line on, as a filter for warnings often does.
bool has_failed(const EndedChild& stray) {
  return stray.wait_status != 0 && !(stray.name == "grep" && stray.wait_status == W_EXITCODE(1, 0));
}

}  // namespace

int signal_behind(int wait_status) {
  const int own = unwrap_wait_status(wait_status);
  return WIFSIGNALED(own) ? WTERMSIG(own) : 0;
}

std::string describe_failure(const EndedChild& stray, const std::string& host) {
  return formatted("a process that a rank left running on {} {}: {}", host,
                   describe_wait_status(stray.wait_status), stray.name);
}

// A script may end its own monitor, up to its last command. The kernel does not tell who sent a
// signal, but only one that was held off can take effect much later.
bool Strays::Family::may_have_sent(pid_t pid, int signal, bool has_exited, Time now) const {
  constexpr Time kTimeToTidy = 5s;  // for one that catches the signal, and then raises it again
  const auto known = orphaned_at.find(pid);
  const bool is_known = known != orphaned_at.end();
  const Time alone = now - (is_known ? known->second : last_end);
  if ((is_known || is_seen) && !held_off[signal - 1]) return alone < kSignalLag;
  return alone < kTimeToTidy || (has_exited && signal != SIGKILL);
}

// SIGPIPE follows the end of a reader, which is judged by itself.
void Strays::stray_ended(Rank rank, const EndedChild& stray, Time now) {
  any_has_ended_ = true;
  const int signal = signal_behind(stray.wait_status);
  const EndedChild struck{stray.pid, W_EXITCODE(0, signal), stray.name};
  bool is_cut_short = is_from_kernel(signal);
  if (const auto found = families_.find(rank); found != families_.end()) {
    Family& family = found->second;
    if (signal != 0 && signal != SIGPIPE) {
      is_cut_short |= !family.may_have_sent(stray.pid, signal, WIFEXITED(stray.wait_status), now);
      family.died_of.try_emplace(signal, struck);
    }
    family.last_end = now;
    family.is_seen = false;
    family.orphaned_at.erase(stray.pid);
  }
  if (is_cut_short && !cut_short_) cut_short_ = struck;
  if (signal == 0 && has_failed(stray) && !failed_) failed_ = stray;
}

void Strays::warned(int signal) {
  for (auto& [rank, family] : families_) family.warnings.insert(signal);
}

std::optional<EndedChild> Strays::failure() const {
  if (cut_short_) return cut_short_;
  for (const auto& [rank, family] : families_) {
    for (const auto& [signal, stray] : family.died_of) {
      if (family.warnings.contains(signal)) return stray;
    }
  }
  return failed_;
}

std::vector<Rank> Strays::unseen() const {
  std::vector<Rank> ranks;
  for (const auto& [rank, family] : families_) {
    if (!family.is_seen) ranks.push_back(rank);
  }
  return ranks;
}

void Strays::seen(Rank rank, const MarkedSight& sight) {
  Family& family = families_.at(rank);
  for (const pid_t child : sight.children) family.orphaned_at.try_emplace(child, family.last_end);
  family.held_off |= sight.held_off;
  family.is_seen = true;
}

}  // namespace tidelock::launch
