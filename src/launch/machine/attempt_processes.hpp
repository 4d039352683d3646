// Tells which of the engine's children belong to an attempt. The engine adopts all that ranks and
// commands leave running.
//
// Each rank and command gets a mark: its own value of a resource limit, too large ever to
// take effect. Descendants bear it whatever they do to their environment, descriptors, group
// or session, also during an exec and until they are reaped.
#pragma once

#include <sys/resource.h>

#include <array>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/fd.hpp"
#include "base/ids.hpp"
#include "launch/system/process_state.hpp"

namespace tidelock::launch {

using ProcessMark = rlim_t;
using ProcessMarks = std::set<ProcessMark>;
// Each is the only reading end of its pipe. Old kernels signal all of them when any one is closed.
using Lifelines = std::array<Fd, 2>;

struct EndedChild {
  pid_t pid = 0;
  int wait_status = 0;
  std::string name;
  std::optional<ProcessMark> mark;
};

struct MarkedSight {
  void add(pid_t child) {
    children.push_back(child);
    held_off |= signals_held_off_by_family(child);
  }

  std::vector<pid_t> children;
  SignalSet held_off;  // by any of them, or by a descendant
};

// For one of a machine's `places`, of which no two attempts hold the same at once.
ProcessMark mark_for(WorldId world, std::uint64_t place, std::uint64_t places);
// For a child before its exec. With lifelines it also gets a process group, since a script may
// signal its own. That group dies with their writer.
bool set_apart(ProcessMark mark, const Lifelines& lifelines);
std::optional<ProcessMark> mark_of(pid_t pid);

// None only if no descendant with such a mark is left. These three throw std::system_error.
std::vector<pid_t> marked_children(const ProcessMarks& marks);
// With their descendants. Returns the name of one, if there were any.
std::optional<std::string> kill_marked(const ProcessMarks& marks);
std::map<ProcessMark, MarkedSight> look_at_marked(const ProcessMarks& marks);

}  // namespace tidelock::launch
