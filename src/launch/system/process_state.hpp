// What /proc tells of a process. The kernel tells a parent of a stop by a signal, but nobody of a
// debugger's stop, a core dump or a freeze, and nothing at all of a wrapper script's child.
#pragma once

#include <sys/resource.h>
#include <sys/types.h>

#include <bitset>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace tidelock::launch {

// What keeps a process from running its program.
enum class Halt : std::uint8_t {
  kNone,
  kSignal,
  kDebugger,
  kFrozen,
  // From here on it will never run its program again.
  kCoreDump,
  kExiting,
  kStuck,  // killed, but held in the kernel, as by a dead file server
  kEnded,
};

std::string parent_folder_of(const std::string& folder);  // both as from proc_folder()
// As its standard input. Empty if it has another user or group, which hides that.
std::optional<bool> reads_a_pipe(pid_t pid);
// Empty once it has ended.
std::vector<std::string> arguments_of(pid_t pid);
std::string program_name_of(pid_t pid);
// Whether it runs the same file as this process.
bool runs_own_program(pid_t pid);
// Also of a process with another user or group, or that has yet to be reaped.
std::optional<rlim_t> hard_limit_of(pid_t pid, decltype(RLIMIT_CPU) resource);
// The wait status of a process that has ended, until it is reaped.
std::optional<int> zombie_status(pid_t pid);

using SignalSet = std::bitset<64>;  // bit 0 is signal 1
// Those that a process or a descendant catches, blocks, ignores or has pending. None of them can
// have been sent any other fatal one.
SignalSet signals_held_off_by_family(pid_t pid);

class ProcessProbe {
 public:
  struct Sight {
    Halt halt = Halt::kNone;
    bool has_run = false;      // since the last look, as one does that a tracer stops at every call
    bool is_stopping = false;  // SIGSTOP waits for the end of a system call, such as vfork
  };

  explicit ProcessProbe(pid_t pid) : pid_(pid) {}

  pid_t pid() const { return pid_; }
  // Empty if the process exists, but /proc hides it.
  std::optional<Sight> look();

 private:
  pid_t pid_;
  std::uint64_t switches_ = 0;
};

}  // namespace tidelock::launch
