// Algorithms in which, for each split of a team, every member trades with each of the other parts.
#pragma once

#include "mpi/collective/algorithm/operands.hpp"
#include "mpi/collective/exchange.hpp"
#include "mpi/collective/shape/team.hpp"

namespace tidelock::mpi::collective {

// Replaces `value` with the fold of everyone's, in one round, so the team must be small. All
// members fold the same bits in the same order.
Routine fold_all(Exchange& exchange, Team team, const Fold& fold, MutableBytes value);

// Each member starts with its own block of `blocks`, and ends with all. The member `source`, if
// there is one, has them all from the start, and its memory is only read.
Routine spread(Exchange& exchange, Team team, int radix, const Offsets& offsets,
               MutableBytes blocks, int source = -1);

// Leaves in my block of `work` the fold of that block of everyone's `mine`, and spoils the rest of
// `work`, which may be `mine`. The order is fixed but is not the members', so `fold` must commute.
Routine fold_scatter(Exchange& exchange, Team team, int radix, const Fold& fold,
                     const Offsets& offsets, Bytes mine, MutableBytes work);

}  // namespace tidelock::mpi::collective
