// Partitioned sends and receives. The message leaves whole, once its last partition is ready.
#include <span>

#include "mpi/binding/api.hpp"
#include "mpi/message/operands.hpp"
#include "mpi/message/progress.hpp"

namespace tidelock::mpi::message {
namespace {

void check_partition(int partition, int partitions) {
  if (partition < 0 || partition >= partitions) {
    throw Error(MPI_ERR_ARG, "partition {} is outside the request's {}", partition, partitions);
  }
}

class PartitionedSend final : public Send {
 public:
  PartitionedSend(Outgoing message, int partitions)
      : message_(std::move(message)), ready_(partitions) {}

  void restart() override {
    ready_.assign(ready_.size(), false);
    missing_ = ready_.size();
    if (missing_ == 0) message_.start(*this);
  }

  // Until its last partition is ready the sender knows nothing of it, and so cannot fail it.
  void refresh() override {
    const Route& route = message_.route;
    if (missing_ == 0) return;
    const Rank peer = route.peer == kNoPeer ? kAnyPeer : route.peer;
    if (std::optional<Error> error = obstacle(route.envelope.context, peer))
      fail(std::move(*error));
  }

  void mark_ready(int partition) {
    if (error() != nullptr) return;  // other threads may still be filling theirs
    if (!active) throw Error(MPI_ERR_REQUEST, "the request has not been started");
    check_partition(partition, static_cast<int>(ready_.size()));
    if (ready_[partition]) throw Error(MPI_ERR_ARG, "partition {} is already ready", partition);
    ready_[partition] = true;
    if (--missing_ > 0) return;
    message_.start(*this);
    port::wake_threads();
  }

 private:
  Outgoing message_;
  std::vector<bool> ready_;
  std::size_t missing_ = 0;
};

class PartitionedReceive final : public Receive {
 public:
  PartitionedReceive(Incoming message, int partitions)
      : message_(std::move(message)), partitions_(partitions) {}

  void restart() override { message_.start(*this); }

  bool arrived(int partition) {
    check_partition(partition, partitions_);
    if (!active) return true;
    if (!done()) port::poll_politely();
    if (error() != nullptr) throw Error(*error());
    return done();
  }

 private:
  Incoming message_;
  int partitions_;
};

// Partitioned requests pair up in the order of their creation, so that order is part of the tag.
Route partitioned_route(Comm& comm, bool sending, int rank, int tag) {
  Route route = route_to(comm, rank, tag);
  if (!sending) route.envelope.source = rank;
  route.envelope.channel = Channel::kPartitioned;
  route.envelope.tag |= std::uint64_t{comm.partitioned_counts[{sending, rank, tag}]++} << 32;
  return route;
}

MPI_Count total_count(int partitions, MPI_Count count) {
  check_count(count);
  MPI_Count total = 0;
  if (partitions < 0 || __builtin_mul_overflow(count, partitions, &total)) {
    throw Error(MPI_ERR_ARG, "there cannot be {} partitions of {} items", partitions, count);
  }
  return total;
}

template <class Kind, class Action>
void with_partitioned(MPI_Request handle, Action action) {
  auto* request = dynamic_cast<Kind*>(existing_request(handle).get());
  if (request == nullptr) throw Error(MPI_ERR_REQUEST, "the request is of the wrong kind");
  begin_call();
  on_behalf_of(*request, [&] { action(*request); });
}

}  // namespace
}  // namespace tidelock::mpi::message

namespace tidelock::api {

using namespace mpi;
using message::PartitionedReceive;
using message::PartitionedSend;

void Psend_init(const void* buf, int partitions, MPI_Count count, MPI_Datatype datatype, int dest,
                int tag, MPI_Comm comm, MPI_Info /*info*/, MPI_Request* request) {
  Comm& on = comm_of(comm);
  message::Outgoing operands({}, buf, message::total_count(partitions, count), datatype);
  operands.route = message::partitioned_route(on, true, dest, tag);
  *request = message::new_persistent_handle(
      message::make_request<PartitionedSend>(on, std::move(operands), partitions));
}

void Precv_init(void* buf, int partitions, MPI_Count count, MPI_Datatype datatype, int source,
                int tag, MPI_Comm comm, MPI_Info /*info*/, MPI_Request* request) {
  Comm& on = comm_of(comm);
  message::Incoming operands({}, buf, message::total_count(partitions, count), datatype);
  operands.route = message::partitioned_route(on, false, source, tag);
  *request = message::new_persistent_handle(
      message::make_request<PartitionedReceive>(on, std::move(operands), partitions));
}

void Pready(int partition, MPI_Request request) { Pready_list(1, &partition, request); }

void Pready_range(int low, int high, MPI_Request request) {
  message::with_partitioned<PartitionedSend>(request, [&](PartitionedSend& send) {
    for (int partition = low; partition <= high; ++partition) send.mark_ready(partition);
  });
}

void Pready_list(int length, const int* partitions, MPI_Request request) {
  check_count(length);
  message::with_partitioned<PartitionedSend>(request, [&](PartitionedSend& send) {
    for (const int partition : std::span(partitions, length)) send.mark_ready(partition);
  });
}

void Parrived(MPI_Request request, int partition, int* flag) {
  *flag = 1;
  if (request == MPI_REQUEST_NULL) return;
  message::with_partitioned<PartitionedReceive>(
      request, [&](PartitionedReceive& receive) { *flag = receive.arrived(partition); });
}

}  // namespace tidelock::api
