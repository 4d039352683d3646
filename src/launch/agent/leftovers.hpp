// What the ranks leave running. Some of it still holds their last output, as after a wrapper's
// `exec > >(filter)`, and ends by itself. The rest never ends, and may keep a filter's pipe open.
// So nothing is killed while any of it works steadily, as a monitor does not.
#pragma once

#include <sys/types.h>

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/running_clock.hpp"

namespace tidelock::launch {

class Leftovers {
 public:
  // Helpers may have inherited the ranks' `inputs`, so reading one of those makes no filter.
  explicit Leftovers(std::set<std::string> inputs) : inputs_(std::move(inputs)) {}

  // To be called often. Once none has worked steadily for a while, kills the idle children of this
  // process that are no filters. Returns whether any is left; those that cannot die do not count.
  // `output_waits` says that the ranks' own pipes are not empty.
  bool look(Time now, bool output_waits);
  // Kills the children that are no filters, from now on whatever they do. Returns whether there
  // were any.
  bool keep_only_filters();
  // Kills all children. Returns whether that cut work short.
  bool give_up();
  bool has_filters() const { return has_filters_; }  // at the latest look
  // The names of the programs that were killed.
  const std::set<std::string>& killed() const { return killed_; }

 private:
  // Of a child and its descendants.
  struct Activity {
    int balance = 0;  // the looks that found it at work, less the others
    std::optional<Time> worked_at;
  };

  bool is_filter(pid_t child);
  bool works(pid_t pid) const;
  // Returns whether a child is at work that has been so at most looks.
  bool note_activity(const std::vector<pid_t>& children, Time now);
  // False if it was ending anyway.
  bool end(pid_t child);

  std::set<std::string> inputs_;
  std::set<pid_t> filters_;  // remembered, since one may close its input before it writes
  std::set<std::string> killed_;
  std::map<pid_t, Activity> activity_;
  std::optional<Time> idle_since_;
  bool has_filters_ = false;
  bool only_filters_ = false;
};

}  // namespace tidelock::launch
