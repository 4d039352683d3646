// Starting, watching and ending processes.
#pragma once

#include <array>
#include <functional>
#include <initializer_list>
#include <map>
#include <optional>

#include "engine/poller.hpp"
#include "launch/system/text.hpp"

namespace tidelock::launch {

Strings own_environment();
// The null-terminated array that exec takes.
std::vector<char*> c_strings(const Strings& strings);
// "was killed by signal 9 (Killed)" or "exited with status 3".
std::string describe_wait_status(int wait_status);
// Shells report a child's death by a signal as 128 plus the signal.
int unwrap_wait_status(int wait_status);

// Runs `body` in a child that exits with its result. The child keeps the standard descriptors,
// those inherited from outside this program, and `keep`; and it leads a new process group.
pid_t fork_group(const std::vector<int>& keep, const std::function<int()>& body);
// Starts a command from PATH in a new process group. A descriptor of -1 is inherited.
pid_t spawn(const Strings& command, int input, int output, int errors);
// Runs a command to its end. Throws UserError if it fails.
std::string output_of(const Strings& command);

// Calls `handler` for each child that has ended, stopped or continued. `before` comes first, while
// the kernel still knows the child.
void reap_children(const std::function<void(pid_t, int wait_status)>& handler,
                   const std::function<void(pid_t)>& before = {});
bool has_children();
// From the kernel's own lists, or else from all of /proc. Throws if they cannot be opened.
std::vector<pid_t> own_children();
// Empty too if this process can open no more files.
std::vector<pid_t> list_children();
std::vector<pid_t> descendants_of(pid_t ancestor);
// Makes this process the parent of descendants that lose their own.
void adopt_orphans();
// For a process that does not lead its session.
void leave_terminal();
// Kills a child's process group, and reaps those of it that are or soon become children.
void kill_group(pid_t leader);
// Kills and reaps every child, and every descendant that this process then adopts. Leaves
// those that cannot die.
void kill_descendants();
// Has the kernel kill this process group once the pipe has no writer, if `pipe`, its reading end,
// is then still open in any process.
void kill_own_group_on_hangup(const Fd& pipe);
// Has the kernel kill a process once the result is closed, as by the death of this one.
std::array<Fd, 2> tether(pid_t pid);
void untether(const std::array<Fd, 2>& ends);

// A descriptor that becomes readable when the process ends. Empty if it is gone already, and before
// Linux 5.3.
Fd watch_process(pid_t pid);
// The wait status of a watched process that its parent has reaped. Linux tells since 6.15.
std::optional<int> wait_status_of(const Fd& watch);

// Blocks the given signals, and delivers them through a poller instead.
class Signals {
 public:
  Signals(engine::Poller& poller, std::initializer_list<int> signals,
          std::function<void(int signal)> handler);
  Signals(const Signals&) = delete;
  Signals& operator=(const Signals&) = delete;

  // Handles one pending signal without waiting for the poller. False if there is none.
  bool take_one();
  void take_all();
  // For the handler: whether a process sent its signal, and not the kernel.
  bool was_sent() const { return was_sent_; }

 private:
  std::function<void(int)> handler_;
  Fd fd_;
  bool was_sent_ = false;
};

void block_signals(std::initializer_list<int> signals);
// All but faults and SIGTSTP. A scheduler sends its signals, meant for ranks, to every process.
void block_outside_signals();
bool is_pending(int signal);
void unblock_all_signals();

}  // namespace tidelock::launch
