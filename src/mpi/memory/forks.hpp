// Keeps child processes from the pages that a rank shares with its engine and yet regards as its
// own. No child inherits them, however it is made, and one made by fork() gets a copy instead.
#pragma once

#include <csignal>
#include <cstddef>
#include <mutex>

namespace tidelock::mpi::memory {

// Held while such pages come or go. It keeps out signal handlers, which might write to a moving
// page, and other threads' forks.
class PageMoveLock {
 public:
  void lock();
  void unlock();

 private:
  std::mutex mutex_;
  sigset_t before_{};
};
inline PageMoveLock page_move_lock;

// For a mapping of the arena, with page_move_lock held. Returns false if children would still share
// it.
bool withhold_from_children(void* start, std::size_t bytes);

}  // namespace tidelock::mpi::memory
