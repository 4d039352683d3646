// What the ranks leave running. A wrapper's `exec > >(filter)` leaves a process that still holds
// the rank's last output, and ends by itself once all that write to it have.
#pragma once

#include <set>
#include <string>

namespace tidelock::launch {

struct Leftovers {
  bool any = false;
  bool filters = false;
};

// Kills each child of this process, unless it is a filter: one that reads from a pipe other than
// the ranks' `inputs`, or has a named pipe as an argument. Returns what there was. Those that
// cannot die do not count.
Leftovers kill_all_but_filters(const std::set<std::string>& inputs);

}  // namespace tidelock::launch
