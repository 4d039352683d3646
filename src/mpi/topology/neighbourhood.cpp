// Neighbourhood collectives: each rank trades with its neighbours in the communicator's topology.
#include "mpi/binding/api.hpp"
#include "mpi/collective/forms.hpp"
#include "mpi/topology/topology.hpp"

namespace tidelock::mpi::topology {
namespace {

using collective::Data;
using collective::Exchange;
using collective::Routine;
using collective::Slots;

const Topology& neighbours_in(const Comm& comm) {
  if (!comm.topology) throw Error(MPI_ERR_TOPOLOGY, "the communicator has no topology");
  return *comm.topology;
}

// The arguments after the communicator are those of a constructor of Slots.
template <class... Shape>
Slots outgoing(const Comm& comm, Shape... shape) {
  return {static_cast<int>(neighbours_in(comm).destinations.size()), shape...};
}

template <class... Shape>
Slots incoming(const Comm& comm, Shape... shape) {
  return {static_cast<int>(neighbours_in(comm).sources.size()), shape...};
}

// A gather sends every neighbour the same data.
const Data& slot_in(const Data& data, int /*slot*/) { return data; }
Data slot_in(const Slots& slots, int slot) { return slots[slot]; }

template <class Outgoing>
Routine trade(Exchange& exchange, const Outgoing& sent, const Slots& received) {
  const Topology& topology = *exchange.comm().topology;
  for (int i = 0; i < received.count(); ++i) {
    // On a periodic axis of one or two ranks, both neighbours are the same rank. Its first message
    // went backwards, so it belongs in the slot of the neighbour ahead.
    const int slot = topology.kind == MPI_CART ? i ^ 1 : i;
    const int source = topology.sources[slot];
    if (source != MPI_PROC_NULL) exchange.receive_some(source, received[slot]);
  }
  for (int slot = 0; const int destination : topology.destinations) {
    if (destination != MPI_PROC_NULL) exchange.send_some(destination, slot_in(sent, slot));
    ++slot;
  }
  co_await exchange.round();
}

template <class Outgoing>
auto plan_trade(collective::ShelteredBuffers* shelter, const Comm& comm, Outgoing sent,
                Slots received) {
  // The copy of a slot that receives nothing must not be stored back.
  if (shelter != nullptr) received = received.used_by(neighbours_in(comm).sources);
  collective::shelter_in(shelter, sent, received);
  return [sent = std::move(sent), received = std::move(received)](Exchange& exchange) {
    return trade(exchange, sent, received);
  };
}

}  // namespace
}  // namespace tidelock::mpi::topology

namespace tidelock::api {

using namespace mpi::topology;

TIDELOCK_COLLECTIVE(Neighbor_allgather, Ineighbor_allgather,
                    plan_trade(shelter, comm, Data(sendbuf, sendcount, sendtype),
                               incoming(comm, recvbuf, recvcount, recvtype)),
                    const void* sendbuf, MPI_Count sendcount, MPI_Datatype sendtype, void* recvbuf,
                    MPI_Count recvcount, MPI_Datatype recvtype)

TIDELOCK_COLLECTIVE(Neighbor_allgatherv, Ineighbor_allgatherv,
                    plan_trade(shelter, comm, Data(sendbuf, sendcount, sendtype),
                               incoming(comm, recvbuf, recvcounts, displs, recvtype)),
                    const void* sendbuf, MPI_Count sendcount, MPI_Datatype sendtype, void* recvbuf,
                    IntArray recvcounts, IntArray displs, MPI_Datatype recvtype)

TIDELOCK_COLLECTIVE(Neighbor_alltoall, Ineighbor_alltoall,
                    plan_trade(shelter, comm, outgoing(comm, sendbuf, sendcount, sendtype),
                               incoming(comm, recvbuf, recvcount, recvtype)),
                    const void* sendbuf, MPI_Count sendcount, MPI_Datatype sendtype, void* recvbuf,
                    MPI_Count recvcount, MPI_Datatype recvtype)

TIDELOCK_COLLECTIVE(Neighbor_alltoallv, Ineighbor_alltoallv,
                    plan_trade(shelter, comm,
                               outgoing(comm, sendbuf, sendcounts, sdispls, sendtype),
                               incoming(comm, recvbuf, recvcounts, rdispls, recvtype)),
                    const void* sendbuf, IntArray sendcounts, IntArray sdispls,
                    MPI_Datatype sendtype, void* recvbuf, IntArray recvcounts, IntArray rdispls,
                    MPI_Datatype recvtype)

TIDELOCK_COLLECTIVE(Neighbor_alltoallw, Ineighbor_alltoallw,
                    plan_trade(shelter, comm,
                               outgoing(comm, sendbuf, sendcounts, sdispls, sendtypes),
                               incoming(comm, recvbuf, recvcounts, rdispls, recvtypes)),
                    const void* sendbuf, IntArray sendcounts, const MPI_Aint* sdispls,
                    const MPI_Datatype* sendtypes, void* recvbuf, IntArray recvcounts,
                    const MPI_Aint* rdispls, const MPI_Datatype* recvtypes)

}  // namespace tidelock::api
