// Collectives on packed bytes over a communicator's local group. Each chooses its algorithms by the
// amount of data and the machines' boundaries, and so alike at every rank. The choice has no
// effect on the bits of a fold: see shape/grouping.hpp.
#pragma once

#include "mpi/collective/algorithm/prefixes.hpp"
#include "mpi/collective/algorithm/tree_walks.hpp"

namespace tidelock::mpi::collective::whole_group {

Routine bcast(Exchange& exchange, MutableBytes data, int root);

// `result` matters only at the root, and may be empty elsewhere. Here and below it may be `mine`.
Routine reduce(Exchange& exchange, const Fold& fold, Bytes mine, MutableBytes result, int root);

Routine allreduce(Exchange& exchange, const Fold& fold, Bytes mine, MutableBytes result);

Routine scan(Exchange& exchange, const Fold& fold, Bytes mine, MutableBytes result, Prefix prefix);

// Leaves my block of the fold in my block of `work`, and spoils the rest of it.
Routine reduce_scatter(Exchange& exchange, const Fold& fold, const Offsets& offsets, Bytes mine,
                       MutableBytes work);

// These two have room for all blocks at every rank. Each starts, or ends, with its own.
Routine allgather(Exchange& exchange, const Offsets& offsets, MutableBytes blocks);
Routine scatter(Exchange& exchange, const Offsets& offsets, MutableBytes blocks, int root);

// On an intercommunicator: rank 0 of each group trades with the other.
Routine swap_at_first(Exchange& exchange, Bytes ours, MutableBytes theirs);

}  // namespace tidelock::mpi::collective::whole_group
