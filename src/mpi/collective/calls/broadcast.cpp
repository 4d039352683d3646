// MPI_Bcast.
#include "mpi/binding/api.hpp"
#include "mpi/collective/algorithm/whole_group.hpp"
#include "mpi/collective/calls/root.hpp"
#include "mpi/collective/forms.hpp"

namespace tidelock::mpi::collective {
namespace {

Routine broadcast(Exchange& exchange, const Data& data, Root root) {
  const Packed packed(data);
  if (root.here) packed.load();
  if (!exchange.comm().inter()) {
    co_await whole_group::bcast(exchange, packed.bytes(), root.rank);
  } else if (root.here) {
    exchange.send(exchange.remote(0), packed.bytes());
    co_await exchange.round();
  } else if (root.member) {
    if (exchange.rank() == 0) exchange.receive(exchange.remote(root.rank), packed.bytes());
    co_await exchange.round();
    co_await whole_group::bcast(exchange, packed.bytes(), 0);
  }
  if (!root.here) packed.store();
}

auto plan_broadcast(ShelteredBuffers* shelter, Root root, void* buffer, MPI_Count count,
                    MPI_Datatype type) {
  Data data = root.involved() ? Data(buffer, count, type) : Data();
  if (shelter != nullptr) data.move_to(*shelter, root.here ? Use::kInput : Use::kOutput);
  return [root, data = std::move(data)](Exchange& exchange) {
    return broadcast(exchange, data, root);
  };
}

}  // namespace
}  // namespace tidelock::mpi::collective

namespace tidelock::api {

using mpi::collective::plan_broadcast;

TIDELOCK_COLLECTIVE(Bcast, Ibcast, plan_broadcast(shelter, {comm, root}, buffer, count, datatype),
                    void* buffer, MPI_Count count, MPI_Datatype datatype, int root)

}  // namespace tidelock::api
