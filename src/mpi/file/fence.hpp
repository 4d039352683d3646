// Keeps a rank from changing files once others may have taken over its work.
#pragma once

#include "mpi/core/errhandler.hpp"

namespace tidelock::mpi::file {

// Whether this rank has an exclusive lock that it has not unlocked, which may guard a file.
bool holds_exclusive_lock();
// The same, of any kind.
bool holds_window_lock();
// The same, on a window whose errors do not end the job.
bool holds_lock_with_handler();
bool ends_job(const ErrhandlerSlot& slot);

// Throws if this rank is expelled, or no longer holds an exclusive lock that it has not unlocked.
// It asks the locks' targets, and so may wait. Call it inside the Guard of the bytes to be changed:
// however long the rank is then paused, the next holder gets at them only after the change.
void refuse_if_replaced();
// The same by what this rank has heard, so it never waits.
void refuse_if_known_replaced();

}  // namespace tidelock::mpi::file
