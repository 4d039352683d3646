// The steps of a collective that stay within this rank's machine group.
//
// Each has a way by messages, and a quicker one in a shared buffer. A fold gives the terms of the
// machine group's ranks. If that is one, it may replace `mine`.
#pragma once

#include "mpi/collective/algorithm/folding.hpp"
#include "mpi/collective/exchange.hpp"

namespace tidelock::mpi::collective::machine_group {

// Every member gets the fold of all. `mine` is not empty.
Routine allreduce(Exchange& exchange, const Fold& fold, Bytes mine, Terms<MutableBytes> totals);

// Every member gets the fold of its own slice.
Routine fold_slices(Exchange& exchange, const Fold& fold, const Offsets& slices, Bytes mine,
                    Terms<MutableBytes> totals);

// Every member starts with its own block, and ends with all.
Routine allgather(Exchange& exchange, const Offsets& offsets, MutableBytes blocks);

// `root` is a member.
Routine bcast(Exchange& exchange, MutableBytes data, int root);

}  // namespace tidelock::mpi::collective::machine_group
