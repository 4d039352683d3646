// A PMPI profiler knows only its own process and world, and would pass a part off as the whole.
#pragma once

namespace tidelock::mpi {

// For the end of MPI_Init. The first rank of a world that replaces lost ones warns of that.
void warn_of_partial_profile();

}  // namespace tidelock::mpi
