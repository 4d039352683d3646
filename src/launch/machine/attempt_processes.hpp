// Tells which of the engine's children belong to an attempt. The engine adopts all that ranks and
// commands leave running.
//
// Each rank and command gets a mark: its own value of RLIMIT_LOCKS, a limit that Linux keeps and
// does not enforce. Descendants bear it whatever they do to their environment, descriptors, group
// or session, also during an exec and until they are reaped.
#pragma once

#include <sys/resource.h>

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/ids.hpp"

namespace tidelock::launch {

using ProcessMark = rlim_t;
using ProcessMarks = std::set<ProcessMark>;

// For one of a machine's `places`, of which no two attempts hold the same at once.
ProcessMark mark_for(WorldId world, std::uint64_t place, std::uint64_t places);
// For a child before its exec. It also gets a process group, since a script may signal its own.
// That group dies when the pipe at the path `lifeline` has no writer.
bool set_apart(ProcessMark mark, const char* lifeline);
std::optional<ProcessMark> mark_of(pid_t pid);

// None only if no descendant with such a mark is left. These two throw std::system_error.
std::vector<pid_t> marked_children(const ProcessMarks& marks);
// With their descendants. Returns the name of one, if there were any.
std::optional<std::string> kill_marked(const ProcessMarks& marks);

}  // namespace tidelock::launch
