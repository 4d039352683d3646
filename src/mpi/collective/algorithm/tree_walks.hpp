// Algorithms that send up or down a tree.
#pragma once

#include "mpi/collective/algorithm/folding.hpp"
#include "mpi/collective/exchange.hpp"
#include "mpi/collective/shape/tree.hpp"

namespace tidelock::mpi::collective {

// Copies the root's `data` to everyone.
Routine fan_out(Exchange& exchange, const Tree& tree, MutableBytes data);

// Folds everyone's `mine` into the root's `result`, which may be `mine`. The tree's members are
// ranks, and I bring the terms of the run `ours`. Both have their values one after the other.
Routine fan_in(Exchange& exchange, const Tree& tree, const Fold& fold, Run ours, Terms<Bytes> mine,
               MutableBytes result);

// In these two, `blocks` holds the blocks of my subtree.
Routine gather_up(Exchange& exchange, const Tree& tree, const Offsets& offsets,
                  MutableBytes blocks);
Routine scatter_down(Exchange& exchange, const Tree& tree, const Offsets& offsets,
                     MutableBytes blocks);

}  // namespace tidelock::mpi::collective
