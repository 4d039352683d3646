// What the ranks leave running. Nothing tells a monitor, which never ends, from a helper that has
// yet to write, so all of it gets the same time.
#pragma once

#include <sys/types.h>

#include <set>
#include <string>

namespace tidelock::launch {

class Leftovers {
 public:
  // Among this process's children. Those that cannot die do not count.
  static bool any();

  // Kills the children whose input was never a pipe. The others may be filters, which can finish
  // once nothing holds that pipe open. Returns whether there was any child.
  bool kill_all_but_readers();
  // Returns whether any was still running.
  bool kill_all();
  // The names of the programs that were killed.
  const std::set<std::string>& killed() const { return killed_; }

 private:
  // False if it was ending anyway.
  bool end(pid_t child);

  std::set<pid_t> readers_;  // remembered, since one may close its input before it writes
  std::set<std::string> killed_;
};

}  // namespace tidelock::launch
