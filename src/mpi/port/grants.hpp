// Makes a lazy MPI_Win_lock look as if it had blocked.
#pragma once

#include <cstdint>

namespace tidelock::mpi::port {

// The epoch of this rank's last lock, until some thread has waited for its grant. Otherwise 0.
inline std::uint64_t ungranted_epoch = 0;

// Waits for the grant of `ungranted_epoch`, and clears it. MPI_Init sets it.
inline void (*await_grant)() = nullptr;

// Waits until this rank's last lock is granted or has failed, unless that lock opened `except`.
// A failure is kept for its epoch.
inline void await_grants(std::uint64_t except = 0) {
  if (ungranted_epoch != 0 && ungranted_epoch != except) [[unlikely]] {
    await_grant();
  }
}

}  // namespace tidelock::mpi::port
