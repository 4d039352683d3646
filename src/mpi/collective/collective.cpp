// Blocking collectives on plain bytes, for the library's own use.
#include "mpi/collective/collective.hpp"

#include "mpi/collective/algorithm/whole_group.hpp"
#include "mpi/collective/forms.hpp"

namespace tidelock::mpi::collective {

void bcast(Comm& comm, MutableBytes data, int root) {
  run(comm, [&](Exchange& exchange) { return whole_group::bcast(exchange, data, root); });
}

void allgather(Comm& comm, Bytes mine, MutableBytes all) {
  const Offsets offsets = equal_blocks(mine.size());
  copy_bytes(blocks_in(all, offsets, comm.rank(), comm.rank() + 1), mine);
  run(comm, [&](Exchange& exchange) { return whole_group::allgather(exchange, offsets, all); });
}

void allreduce(Comm& comm, MutableBytes value, const Combine& combine) {
  const Fold fold{combine, value.size()};
  run(comm,
      [&](Exchange& exchange) { return whole_group::allreduce(exchange, fold, value, value); });
}

}  // namespace tidelock::mpi::collective
