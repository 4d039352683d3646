// Folds, for each rank, the values of the ranks before it.
#pragma once

#include "mpi/collective/algorithm/operands.hpp"
#include "mpi/collective/exchange.hpp"
#include "mpi/collective/shape/tree.hpp"

namespace tidelock::mpi::collective {

enum class Prefix { kInclusive, kExclusive };

// `result` may be `mine`. The tree has every rank, and its root is rank 0, whose result an
// exclusive prefix leaves alone. The tree's shape has no effect on the bits.
Routine sweep(Exchange& exchange, const Tree& tree, const Fold& fold, Prefix prefix, Bytes mine,
              MutableBytes result);

}  // namespace tidelock::mpi::collective
