// Work that a nonblocking call has begun under windows' locks, and that must not outlast any.
#pragma once

#include <algorithm>
#include <memory>
#include <vector>

namespace tidelock::mpi::rma {

// A lock is named by its Access, and one from MPI_Win_lock_all by its Window.
using LockName = const void*;

class LockedWork {
 public:
  virtual ~LockedWork() = default;
  // May wait, and may be called again, or after the work has ended by itself.
  virtual void finish_before_unlock() = 0;
};

struct WorkUnderLock {
  LockName lock;
  std::weak_ptr<LockedWork> work;
};

// Never destroyed, because an exit handler may unlock.
inline auto& locked_work = *new std::vector<WorkUnderLock>;

inline void forget_ended_work() {
  std::erase_if(locked_work, [](const WorkUnderLock& each) { return each.work.expired(); });
}

[[gnu::always_inline]] inline void finish_work_under(LockName lock) {
  if (locked_work.empty()) [[likely]]
    return;
  forget_ended_work();
  for (const WorkUnderLock& each : std::vector(locked_work)) {
    const auto work = each.work.lock();
    if (work && each.lock == lock) work->finish_before_unlock();
  }
}

}  // namespace tidelock::mpi::rma
