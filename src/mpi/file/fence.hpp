// Keeps a rank from changing files once others may have taken over its work.
#pragma once

#include "mpi/core/errhandler.hpp"

namespace tidelock::mpi::file {

// The windows' locks that a rank has not unlocked, any of which may guard a file. In rising order.
enum class Hold : std::uint8_t {
  kNone,
  kLasting,  // shared ones that cannot pass to an exclusive holder while this rank lives
  kShared,
  kExclusive,
};

constexpr bool can_be_lost(Hold hold) { return hold > Hold::kLasting; }

// The highest of this rank's.
Hold window_hold();
inline bool holds_window_lock() { return window_hold() != Hold::kNone; }
// The same, on a window whose errors do not end the job.
bool holds_lock_with_handler();
bool ends_job(const ErrhandlerSlot& slot);

// Throws if this rank is expelled, or may have lost a lock that it has not unlocked.
// It asks the locks' targets, and so may wait. Call it inside the Guard of the bytes to be changed:
// however long the rank is then paused, the next holder gets at them only after the change.
void refuse_if_replaced();
// The same by what this rank has heard, so it never waits.
void refuse_if_known_replaced();

}  // namespace tidelock::mpi::file
