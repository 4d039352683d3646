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
  // Keeps a window's entry, if there are any writers to count. A rank that dies withdraws nothing.
  class Member {
   public:
    Member(LocalWriters* all, ContextId window) : all_(all), window_(window) {
      if (all_ == nullptr) return;
      const std::lock_guard lock(all_->mutex_);
      ++all_->windows_[window_].members;
    }
    Member(const Member&) = delete;
    ~Member() {
      if (all_ == nullptr) return;
      const std::lock_guard lock(all_->mutex_);
      if (--all_->windows_[window_].members == 0) all_->windows_.erase(window_);
    }

   private:
    LocalWriters* all_;
    ContextId window_;
  };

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
