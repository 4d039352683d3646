// The steps of a collective that stay within this rank's machine group.
//
// Each has a way by messages, and a quicker one in a shared buffer. Both fold the members' values
// from the right, v0 OP (v1 OP (...)), so a result does not depend on which way it took.
#pragma once

#include "mpi/collective/exchange.hpp"

namespace tidelock::mpi::collective::machine_group {

// Every member gets the fold of all. `mine` is not empty. Here and below it may be the result.
Routine allreduce(Exchange& exchange, const Fold& fold, Bytes mine, MutableBytes result);

// Leaves the fold of my slice in my slice of `work`.
Routine fold_slices(Exchange& exchange, const Fold& fold, const Offsets& slices, Bytes mine,
                    MutableBytes work);

// Every member starts with its own block, and ends with all.
Routine allgather(Exchange& exchange, const Offsets& offsets, MutableBytes blocks);

// `root` is a member.
Routine bcast(Exchange& exchange, MutableBytes data, int root);

}  // namespace tidelock::mpi::collective::machine_group
