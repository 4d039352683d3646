// MPI_Alltoall and its uneven forms.
#include "mpi/binding/api.hpp"
#include "mpi/collective/algorithm/transposition.hpp"
#include "mpi/collective/algorithm/tuning.hpp"
#include "mpi/collective/forms.hpp"

namespace tidelock::mpi::collective {
namespace {

struct Trade {
  Slots outgoing;  // empty for MPI_IN_PLACE
  Slots incoming;
  bool equal;

  bool in_place() const { return outgoing.count() == 0; }
  const Slots& source() const { return in_place() ? incoming : outgoing; }
};

// In step s each rank sends to the one s places ahead. Empty blocks cost nothing.
Routine trade_directly(Exchange& exchange, const Trade& trade) {
  const Comm& comm = exchange.comm();
  const int me = comm.rank();
  const int peers = comm.peers().size();
  const int steps = std::max(peers, comm.size());

  const Offsets offsets = trade.incoming.offsets();
  const Scratch saved(trade.in_place() ? offsets(peers) : 0);
  const auto saved_for = [&](int peer) {
    return blocks_in(saved.bytes(), offsets, peer, peer + 1);
  };
  for (int peer = 0; trade.in_place() && peer < peers; ++peer) {
    if (peer != me) trade.incoming[peer].pack(saved_for(peer));
  }

  for (int step = comm.inter() ? 0 : 1; step < steps; ++step) {
    const int from = (me + steps - step) % steps;
    const int to = (me + step) % steps;
    if (from < peers) exchange.receive_some(exchange.remote(from), trade.incoming[from]);
    if (trade.in_place()) {
      exchange.send_some(to, saved_for(to));
    } else if (to < peers) {
      exchange.send_some(exchange.remote(to), trade.outgoing[to]);
    }
    if ((step + 1) % kPeersAtOnce == 0) co_await exchange.round();
  }
  if (!comm.inter()) exchange.copy(trade.incoming[me], trade.source()[me]);
  co_await exchange.round();
}

// The arguments of one side, after the number of slots, are those of a constructor of Slots.
template <class... Shape>
Slots slots_of(const Comm& comm, const void* buffer, Shape... shape) {
  if (buffer == MPI_IN_PLACE && !comm.inter()) return {};
  return {comm.peers().size(), buffer, shape...};
}

auto plan_all_to_all(ShelteredBuffers* shelter, Trade trade) {
  if (trade.incoming.count() == 0) {
    throw Error(MPI_ERR_BUFFER, "MPI_IN_PLACE is not allowed as the receive buffer");
  }
  if (!trade.in_place()) check_apart(trade.outgoing[0], trade.incoming[0]);
  shelter_in(shelter, trade.outgoing, trade.incoming);
  return [trade = std::move(trade)](Exchange& exchange) {
    const std::size_t block = trade.incoming.size(0);
    const bool routed = trade.equal && !exchange.comm().inter() && block > 0 &&
                        block <= kLargestRoutedBlock && is_worth_routing(exchange.machine_groups());
    return routed ? transpose(exchange, trade.source(), trade.incoming)
                  : trade_directly(exchange, trade);
  };
}

}  // namespace
}  // namespace tidelock::mpi::collective

namespace tidelock::api {

using mpi::collective::plan_all_to_all;
using mpi::collective::slots_of;

TIDELOCK_COLLECTIVE(Alltoall, Ialltoall,
                    plan_all_to_all(shelter, {slots_of(comm, sendbuf, sendcount, sendtype),
                                              slots_of(comm, recvbuf, recvcount, recvtype), true}),
                    const void* sendbuf, MPI_Count sendcount, MPI_Datatype sendtype, void* recvbuf,
                    MPI_Count recvcount, MPI_Datatype recvtype)

TIDELOCK_COLLECTIVE(
    Alltoallv, Ialltoallv,
    plan_all_to_all(shelter, {slots_of(comm, sendbuf, sendcounts, sdispls, sendtype),
                              slots_of(comm, recvbuf, recvcounts, rdispls, recvtype), false}),
    const void* sendbuf, IntArray sendcounts, IntArray sdispls, MPI_Datatype sendtype,
    void* recvbuf, IntArray recvcounts, IntArray rdispls, MPI_Datatype recvtype)

TIDELOCK_COLLECTIVE(
    Alltoallw, Ialltoallw,
    plan_all_to_all(shelter, {slots_of(comm, sendbuf, sendcounts, sdispls, sendtypes),
                              slots_of(comm, recvbuf, recvcounts, rdispls, recvtypes), false}),
    const void* sendbuf, IntArray sendcounts, IntArray sdispls, const MPI_Datatype* sendtypes,
    void* recvbuf, IntArray recvcounts, IntArray rdispls, const MPI_Datatype* recvtypes)

}  // namespace tidelock::api
