// Keeps a rank from changing files once others may have taken over its work.
#pragma once

namespace tidelock::mpi::file {

// Throws if this rank is expelled, or no longer holds an exclusive lock that it has not unlocked.
// It asks the locks' targets, and so may wait.
void refuse_if_replaced();

}  // namespace tidelock::mpi::file
