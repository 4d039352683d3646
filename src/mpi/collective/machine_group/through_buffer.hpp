// The steps of machine group/steps.hpp, for an exchange that has a shared buffer.
#pragma once

#include "mpi/collective/algorithm/folding.hpp"
#include "mpi/collective/exchange.hpp"

namespace tidelock::mpi::collective::on_shared_buffer {

// The most that a shared buffer folds at once. An item must fit.
std::size_t longest_item(const SharedBuffer& shared_buffer);

Routine allreduce(Exchange& exchange, const Fold& fold, Bytes mine, Terms<MutableBytes> totals);
Routine fold_slices(Exchange& exchange, const Fold& fold, const Offsets& slices, Bytes mine,
                    Terms<MutableBytes> totals);
Routine allgather(Exchange& exchange, const Offsets& offsets, MutableBytes blocks);
Routine bcast(Exchange& exchange, MutableBytes data, int root);

}  // namespace tidelock::mpi::collective::on_shared_buffer
