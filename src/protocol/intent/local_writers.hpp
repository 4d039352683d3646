// Until when the ranks of this machine could take exclusive locks on one window. The engine does
// not see the epochs that they run in gates, but it keeps the intents that those need.
#pragma once

#include <map>
#include <mutex>

#include "base/mutex.hpp"
#include "protocol/now.hpp"

namespace tidelock::protocol::intent {

// Any thread may use it. Times are on the lease clock.
class LocalWriters {
 public:
  void add_member(ContextId window) {
    const std::lock_guard lock(mutex_);
    ++windows_[window].members;
  }
  void remove_member(ContextId window) {
    const std::lock_guard lock(mutex_);
    if (--windows_[window].members == 0) windows_.erase(window);
  }

  void add_writer(ContextId window) {
    const std::lock_guard lock(mutex_);
    ++windows_[window].writers;
  }
  void remove_writer(ContextId window, Time now) {
    const std::lock_guard lock(mutex_);
    Entry& entry = windows_[window];
    --entry.writers;
    entry.until = std::max(entry.until, now);
  }

  Time until(ContextId window) {
    const std::lock_guard lock(mutex_);
    const auto found = windows_.find(window);
    if (found == windows_.end()) return kLongAgo;
    return found->second.writers > 0 ? Time::max() : found->second.until;
  }

 private:
  struct Entry {
    std::size_t members = 0;
    std::size_t writers = 0;  // that hold the exclusive intent
    Time until = kLongAgo;
  };

  Mutex mutex_;
  std::map<ContextId, Entry> windows_;
};

}  // namespace tidelock::protocol::intent
