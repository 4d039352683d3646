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

// Finds out whether a signal that ended a leftover reached this process too, as a scheduler's does.
// A script that ends its own monitor signals only that.
class SharedSignals {
 public:
  void leftover_ended(int wait_status);
  // For one that this process has taken. It blocks the others, so they stay pending.
  void received(int signal) { received_.insert(signal); }

  // Zero if there is none.
  int find() const;
  bool may_yet_find() const { return !fatal_.empty() && find() == 0; }

 private:
  std::set<int> fatal_;
  std::set<int> received_;
};

}  // namespace tidelock::launch
