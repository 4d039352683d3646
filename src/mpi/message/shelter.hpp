// Python frees the buffer of a request that an exception leaves behind, and does not tell MPI.
#pragma once

namespace tidelock::mpi::message {

// For a call that is about to return an error. In a Python process, the program's unfinished sends
// and receives go on in memory of their own.
void shelter_requests();
inline bool any_unsheltered = false;  // a transfer has begun since

}  // namespace tidelock::mpi::message
