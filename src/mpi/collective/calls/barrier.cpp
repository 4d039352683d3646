// MPI_Barrier, and the library's own barrier.
#include "mpi/binding/api.hpp"
#include "mpi/collective/algorithm/whole_group.hpp"
#include "mpi/collective/forms.hpp"

namespace tidelock::mpi::collective {
namespace {

Routine meet_remote_group(Exchange& exchange, const Fold& nothing) {
  co_await whole_group::reduce(exchange, nothing, {}, {}, 0);
  co_await whole_group::swap_at_first(exchange, {}, {});
  co_await whole_group::bcast(exchange, {}, 0);
}

Routine meet(Exchange& exchange) {
  static const Fold nothing{.item_bytes = 1, .joiner = [](auto...) {}};
  static std::array<std::byte, 1> token;  // only ever zero, so all barriers can share it
  return exchange.comm().inter() ? meet_remote_group(exchange, nothing)
                                 : whole_group::allreduce(exchange, nothing, token, token);
}

}  // namespace

void barrier(Comm& comm) { run(comm, meet); }

}  // namespace tidelock::mpi::collective

namespace tidelock::api {

using mpi::collective::meet;

TIDELOCK_COLLECTIVE(Barrier, Ibarrier, meet)

}  // namespace tidelock::api
