#include "launch/machine/attempt_processes.hpp"

#include <fcntl.h>
#include <sched.h>
#include <sys/wait.h>
#include <array>

#include <algorithm>
#include <csignal>
#include <thread>

#include "base/clock.hpp"
#include "launch/system/process.hpp"
#include "launch/system/process_state.hpp"

namespace tidelock::launch {
namespace {

constexpr Time kTimeToDie = 1s;

// A script cannot raise it, and many have `ulimit -x unlimited`. But desktops lower the other.
const auto kMarkedLimit = []() noexcept {
  rlimit limit{};
  getrlimit(RLIMIT_RTTIME, &limit);
  return limit.rlim_max == RLIM_INFINITY ? RLIMIT_RTTIME : RLIMIT_LOCKS;
}();

[[gnu::no_sanitize_address]] int found_group(void* /*unused*/) { return setpgid(0, 0); }

}  // namespace

// From half the limit down, so that the marks of an ensemble within a member differ from these.
ProcessMark mark_for(WorldId world, std::uint64_t place, std::uint64_t places) {
  const rlim_t top = mark_of(getpid()).value() / 2;
  return top - number_of(world) % std::max<rlim_t>(top / places, 1) * places - place;
}

// A leader could not call setsid(), so a short-lived child founds the group.
bool set_apart(ProcessMark mark, const Lifelines& lifelines) {
  const rlimit limit{mark, mark};
  if (setrlimit(kMarkedLimit, &limit) != 0) return false;
  if (!lifelines[0]) return true;
  // The caller is a child of vfork, which cannot be nested.
  alignas(16) std::array<char, 64 * 1024> stack;
  const pid_t founder = clone(found_group, stack.end(), CLONE_VM | CLONE_VFORK | SIGCHLD, nullptr);
  if (founder < 0 || setpgid(0, founder) != 0) return false;
  waitpid(founder, nullptr, 0);
  // A program such as timeout goes on to found a group of its own.
  for (pid_t group = founder; const Fd& lifeline : lifelines) {
    kill_own_group_on_hangup(lifeline);
    if (fcntl(lifeline.get(), F_SETOWN, -std::exchange(group, getpid())) != 0 ||
        fcntl(lifeline.get(), F_SETFD, 0) != 0)
      return false;
  }
  return true;
}

std::optional<ProcessMark> mark_of(pid_t pid) { return hard_limit_of(pid, kMarkedLimit); }

// A list can lack a child only if another is reaped meanwhile, and then the next list differs.
std::vector<pid_t> marked_children(const ProcessMarks& marks) {
  for (std::vector<pid_t> all = own_children();;) {
    std::vector<pid_t> found;
    std::ranges::copy_if(all, std::back_inserter(found), [&](pid_t child) {
      const std::optional<ProcessMark> mark = mark_of(child);
      return mark && marks.contains(*mark);
    });
    if (!found.empty()) return found;
    if (const auto before = std::exchange(all, own_children()); before == all) return {};
  }
}

std::optional<std::string> kill_marked(const ProcessMarks& marks) {
  std::optional<std::string> name;
  for (const Time until = read_clock() + kTimeToDie;; std::this_thread::sleep_for(1ms)) {
    const std::vector<pid_t> found = marked_children(marks);
    for (const pid_t child : found) {
      if (!name) name = program_name_of(child);
      kill(child, SIGKILL);
    }
    if (found.empty() || read_clock() > until) return name;
  }
}

std::map<ProcessMark, MarkedSight> look_at_marked(const ProcessMarks& marks) {
  std::map<ProcessMark, MarkedSight> found;
  for (const pid_t child : marked_children(marks)) found[mark_of(child).value_or(0)].add(child);
  return found;
}

}  // namespace tidelock::launch
