// What the ranks leave running. Some of it still holds their last output, as after a wrapper's
// `exec > >(filter)`, and ends by itself. The rest never ends, and may keep a filter's pipe open.
// So nothing is killed while any of it works, and nothing is killed unsaid.
#pragma once

#include <sys/types.h>

#include <optional>
#include <set>
#include <string>

#include "base/running_clock.hpp"

namespace tidelock::launch {

class Leftovers {
 public:
  // Helpers may have inherited the ranks' `inputs`, so reading one of those makes no filter.
  explicit Leftovers(std::set<std::string> inputs) : inputs_(std::move(inputs)) {}

  // To be called often. Once all have been idle for a while, kills the children of this process
  // that never read from a pipe. Returns whether any is left; those that cannot die do not count.
  // `output_waits` says that the ranks' own pipes are not empty.
  bool look(Time now, bool output_waits);
  // Kills all children. Returns whether that cut work short.
  bool give_up();
  // The names of the programs that were killed.
  const std::set<std::string>& killed() const { return killed_; }

 private:
  bool is_filter(pid_t child);
  bool any_works() const;
  // False if it was ending anyway.
  bool end(pid_t child);

  std::set<std::string> inputs_;
  std::set<pid_t> filters_;  // remembered, since one may close its input before it writes
  std::set<std::string> killed_;
  std::optional<Time> idle_since_;
};

}  // namespace tidelock::launch
