// Algorithms that send up or down a tree.
#pragma once

#include "mpi/collective/algorithm/operands.hpp"
#include "mpi/collective/exchange.hpp"
#include "mpi/collective/shape/tree.hpp"

namespace tidelock::mpi::collective {

// Copies the root's `data` to everyone.
Routine fan_out(Exchange& exchange, const Tree& tree, MutableBytes data);

// Folds everyone's `mine`, in order, into the root's `result`, which may be `mine`.
Routine fan_in(Exchange& exchange, const Tree& tree, const Fold& fold, Bytes mine,
               MutableBytes result);

// In these two, `blocks` holds the blocks of my subtree.
Routine gather_up(Exchange& exchange, const Tree& tree, const Offsets& offsets,
                  MutableBytes blocks);
Routine scatter_down(Exchange& exchange, const Tree& tree, const Offsets& offsets,
                     MutableBytes blocks);

enum class Prefix { kInclusive, kExclusive };

// Folds the values of the members before me into `result`, which may be `mine`. The root is member
// 0 of `members`, and an exclusive prefix leaves its result alone.
Routine sweep(Exchange& exchange, const Tree& tree, int members, const Fold& fold, Prefix prefix,
              Bytes mine, MutableBytes result);

}  // namespace tidelock::mpi::collective
