// Gets and fetches whose results have not yet reached the program's buffers.
#pragma once

namespace tidelock::mpi::rma {

// Returns once all that have been issued have stored their results, or have failed.
void await_pending_reads();

}  // namespace tidelock::mpi::rma
