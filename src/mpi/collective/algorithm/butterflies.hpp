// Algorithms in which, for each split of a team, every member trades with each of the other parts.
#pragma once

#include "mpi/collective/algorithm/folding.hpp"
#include "mpi/collective/exchange.hpp"
#include "mpi/collective/shape/team.hpp"

namespace tidelock::mpi::collective {

// Gives everyone the fold of all, in one round, so the team must be small. Each member brings the
// terms from its own rank up to the next member's, or to `end`. If `totals` is one, it may be
// `mine`.
Routine fold_all(Exchange& exchange, Team team, int end, const Fold& fold, Terms<Bytes> mine,
                 Terms<MutableBytes> totals);

// Each member starts with its own block of `blocks`, and ends with all. The member `source`, if
// there is one, has them all from the start, and its memory is only read.
Routine spread(Exchange& exchange, Team team, int radix, const Offsets& offsets,
               MutableBytes blocks, int source = -1);

// The members stand for the machine groups, and bring their terms. Leaves in my block of `work` the
// fold of that block of all. `work` may be `mine`.
Routine fold_scatter(Exchange& exchange, Team team, int radix, const Fold& fold,
                     const Offsets& offsets, Terms<Bytes> mine, MutableBytes work);

}  // namespace tidelock::mpi::collective
