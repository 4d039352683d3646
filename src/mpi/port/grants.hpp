// Makes a lazy MPI_Win_lock look as if it had blocked.
#pragma once

#include <cstdint>

namespace tidelock::mpi::port {

// The epoch of this thread's last lock, until the thread has waited for its grant. Otherwise 0.
[[gnu::tls_model("initial-exec")]] inline thread_local std::uint64_t ungranted_epoch = 0;

// Under MPI_THREAD_SERIALIZED, where another thread may make the next call.
inline bool threads_take_turns = false;

// Waits for the grant of `ungranted_epoch`, and clears it. MPI_Init sets it.
inline void (*await_grant)() = nullptr;

// Waits until this thread's last lock is granted or has failed, unless that lock opened `except`.
// A failure is kept for its epoch.
inline void await_grants(std::uint64_t except = 0) {
  if (ungranted_epoch != 0 && ungranted_epoch != except) [[unlikely]] {
    await_grant();
  }
}

}  // namespace tidelock::mpi::port
