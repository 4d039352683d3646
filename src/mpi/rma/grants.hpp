// Makes a lazy MPI_Win_lock look as if it had blocked.
#pragma once

#include <cstddef>

namespace tidelock::mpi::rma {

// Locks, of all threads, that have returned and have not been waited for.
inline std::size_t ungranted_locks = 0;

void await_pending_grant();

// Waits until this thread's last lock is granted or has failed. A failure is kept for its epoch.
inline void await_grants() {
  if (ungranted_locks != 0) [[unlikely]] {
    await_pending_grant();
  }
}

}  // namespace tidelock::mpi::rma
