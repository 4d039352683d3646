// Keeps child processes from the pages that a rank shares with its engine and yet regards as its
// own. No child inherits them, however it is made, and one made by fork() gets a copy instead.
#pragma once

#include <csignal>
#include <cstdint>
#include <mutex>

#include "base/ids.hpp"

namespace tidelock::mpi::memory {

// Held while such pages come or go. It keeps out the forks of other threads and of signal handlers.
class ForkLock {
 public:
  void lock();
  void unlock();

 private:
  std::mutex mutex_;
  sigset_t before_{};
};
inline ForkLock fork_lock;

// Both need fork_lock. The first is for a mapping of the arena at `offset`, and returns false if
// children would still share it. The second comes before that is unmapped.
bool withhold_from_children(MutableBytes pages, std::uint64_t offset);
void forget_withheld(const std::byte* start);

// Later children get a shared window's memory, which must then outlast its ranks.
void share_with_children();

}  // namespace tidelock::mpi::memory
