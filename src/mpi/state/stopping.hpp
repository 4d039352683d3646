// What a rank does when SIGTERM ends a job that has a checkpoint folder. It goes on until it has
// saved, and the launcher then ends it.
#pragma once

namespace tidelock::mpi::state {

// Begins each State and Queue call but an offer that does not meet.
void enlist();

}  // namespace tidelock::mpi::state
