// What MPI_Finalize does about windows.
#pragma once

namespace tidelock::mpi::rma {

// Releases the locks that the program still holds, so that no other rank waits for them. Leaves the
// room of its freed windows to later ranks.
void finish();

}  // namespace tidelock::mpi::rma
