// What the members of a group tell each other between meetings. Any MPI call takes these in.
#pragma once

#include "mpi/state/series.hpp"

namespace tidelock::mpi::state {

// Cheap enough for every offer, and right to a few milliseconds.
Time read_coarse_clock();

// Before an offer is counted, if steps have become so slow that the next meeting is overdue. The
// first rank asks each how many offers it has made, and all meet at the next after the highest.
// Meanwhile none that has answered makes another. One may be waiting outside MPI for the first
// rank, so that gives up after a while.
void heed_summons(Comm& comm, Series& series);

// The name's task is over. Only the ranks of `taker` know that, and they tell the rest.
void end_series(const Name& name, const Group& taker);

}  // namespace tidelock::mpi::state
