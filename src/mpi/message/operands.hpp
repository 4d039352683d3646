// The checked arguments of the program's sends and receives.
#pragma once

#include "mpi/message/transfer.hpp"

namespace tidelock::mpi::message {

inline constexpr Rank kNoPeer = kAnyPeer - 1;  // MPI_PROC_NULL

inline Rank peer_of(const Comm& comm, int rank) {
  if (rank == MPI_PROC_NULL) return kNoPeer;
  const Group& peers = comm.peers();
  check_rank(rank, peers.size());
  return peers.job_rank(rank);
}

inline std::uint64_t checked_tag(int tag) {
  if (tag < 0) [[unlikely]] {
    throw Error(MPI_ERR_TAG, "tag {} is negative", tag);
  }
  return tag;
}

inline Route route_to(const Comm& comm, int dest, int tag) {
  return {{comm.context, checked_tag(tag), comm.rank()}, peer_of(comm, dest)};
}

inline Route route_from(const Comm& comm, int source, int tag) {
  return {{comm.context, tag == MPI_ANY_TAG ? kAnyTag : checked_tag(tag), source},
          source == MPI_ANY_SOURCE ? kAnyPeer : peer_of(comm, source)};
}

// Programs pass MPI_DATATYPE_NULL with an empty message, and other MPIs let them.
inline DatatypePtr type_for(MPI_Count count, MPI_Datatype datatype) {
  return datatype_of(count == 0 && datatype == MPI_DATATYPE_NULL ? MPI_BYTE : datatype).share();
}

inline void complete_without_peer(Request& request, const Route& route) {
  request.status = kProcNullStatus;
  if (std::optional<Error> error = obstacle(route.envelope.context, kAnyPeer)) {
    request.fail(std::move(*error));
  }
  request.complete();
}

template <class Pointer>
struct Operands {
  Operands(const Route& way, Pointer address, MPI_Count items, MPI_Datatype datatype)
      : route(way), buffer(address), count(items), type(type_for(items, datatype)) {
    check_count(count);
    if (route.peer != kNoPeer) bytes = type->checked_bytes(buffer, count);
  }

  // Starts a Send or a Receive, or completes it if the peer is MPI_PROC_NULL.
  template <class SendOrReceive, class... Mode>
  void start(SendOrReceive& transfer, Mode... mode) const {
    if (route.peer != kNoPeer) return transfer.start(route, buffer, count, *type, mode...);
    complete_without_peer(transfer, route);
  }

  Route route;
  Pointer buffer;
  std::int64_t count;
  DatatypePtr type;
  std::int64_t bytes = 0;
};

using Outgoing = Operands<const void*>;
using Incoming = Operands<void*>;

inline std::vector<std::byte> packed_copy(const Outgoing& message) {
  std::vector<std::byte> copy(message.bytes);
  if (!copy.empty()) Cursor(*message.type, message.count).pack(message.buffer, copy);
  return copy;
}

// A request of the program's on `comm`.
template <class Kind, class... Args>
std::shared_ptr<Kind> make_request(Comm& comm, Args&&... args) {
  auto request = std::make_shared<Kind>(std::forward<Args>(args)...);
  request->comm = share(comm);
  return request;
}

// The handle of a persistent request, which is inactive until MPI_Start.
inline MPI_Request new_persistent_handle(RequestPtr request) {
  request->persistent = true;
  request->active = false;
  return new_handle(std::move(request));
}

}  // namespace tidelock::mpi::message
