// Keeps a rank from changing files once others may have taken over its work.
#pragma once

#include "mpi/core/errhandler.hpp"

namespace tidelock::mpi::file {

// The windows' locks that a rank has not unlocked, any of which may guard a file. In rising order.
enum class Hold : std::uint8_t {
  kNone,
  kUnconfirmed,  // shared ones that cannot pass on while this rank lives, or that nobody else wants
  kAll,          // MPI_Win_lock_all, which one question confirms for all targets
  kDirect,       // exclusive ones that cannot pass on
  kShared,
  kExclusive,
};

constexpr bool is_confirmed(Hold hold) { return hold > Hold::kUnconfirmed; }

// The highest of this rank's.
Hold window_hold();
inline bool holds_window_lock() { return window_hold() != Hold::kNone; }
// The same, on a window whose errors do not end the job.
bool holds_lock_with_handler();
bool has_window();
// Whether it has one that keeps anybody out, as that of MPI_Win_lock_all with MPI_MODE_NOCHECK does
// not.
bool holds_guarding_lock();
bool ends_job(const ErrhandlerSlot& slot);

// Throws if this rank is expelled, or may have lost a confirmed lock that it has not unlocked.
// It asks the locks' targets or their window's arbiter, and so may wait. Call it inside the Guard
// of the bytes to be changed: however long the rank is then paused, the next holder gets at them
// only after the change.
void refuse_if_replaced();
// The same by what this rank has heard, so it never waits.
void refuse_if_known_replaced();

}  // namespace tidelock::mpi::file
