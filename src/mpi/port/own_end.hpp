// Tells the engine how this process ends, if its status will go to a wrapper. See
// journal/exit-records.md.
#pragma once

namespace tidelock::mpi::port {

// For a rank that has attached. A further call takes in the libraries that were loaded since.
void record_own_end();

}  // namespace tidelock::mpi::port
