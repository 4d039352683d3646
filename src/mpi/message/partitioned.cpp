// Partitioned sends and receives. The message leaves whole, once its last partition is ready.
//
// Requests pair up in the order of their creation. So a new send introduces itself by a message
// with the program's tag, and gives the longer tag that its data will have.
#include <span>

#include "mpi/binding/api.hpp"
#include "mpi/message/letter.hpp"
#include "mpi/message/operands.hpp"
#include "mpi/message/progress.hpp"
#include "mpi/message/sender.hpp"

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
      : message_(std::move(message)), ready_(partitions) {
    static std::uint32_t last_number = 0;
    const Route introduction = message_.route;
    if (introduction.peer == kNoPeer) return;
    message_.route.envelope.tag |= (std::uint64_t{last_number++ % ~0U} + 1) << 32;
    sender.send_word(introduction, message_.route.envelope.tag);
  }

  void restart() override {
    ready_.assign(ready_.size(), false);
    missing_ = ready_.size();
    if (missing_ == 0) message_.start(*this);
  }

  // Until its last partition is ready the sender knows nothing of it, and so cannot fail it.
  void refresh() override {
    const Route& route = message_.route;
    if (missing_ == 0) return Send::refresh();
    const Rank peer = route.peer == kNoPeer ? kAnyPeer : route.peer;
    if (std::optional<Error> error = obstacle(route.envelope.context, peer))
      fail(std::move(*error));
  }

  // Another thread may still be filling a partition.
  port::Awaited awaited() const override {
    return missing_ == 0 ? Send::awaited() : port::Awaited{port::Activity::kSend};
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

class PartitionedReceive final : public Receive, Task {
 public:
  PartitionedReceive(Incoming message, int partitions)
      : message_(std::move(message)), partitions_(partitions) {
    if (message_.route.peer != kNoPeer) introduction_ = Letter<Receive>::post(message_.route, {0});
  }

  void restart() override {
    schedule();
    advance();
  }

  void cancel() override {
    if (!Task::is_linked()) return Receive::cancel();
    unschedule();
    set_status_cancelled(status, true);
    complete();
  }

  void do_without(Rank finalized_peer) override {
    unschedule();
    Receive::do_without(finalized_peer);
  }

  port::Awaited awaited() const override {
    return awaited_on(message_.route, port::Activity::kReceive);
  }

  bool arrived(int partition) {
    check_partition(partition, partitions_);
    if (!active) return true;
    if (!done()) port::poll_politely();
    if (error() != nullptr) throw Error(*error());
    if (done()) prepare_status();
    return done();
  }

 private:
  void advance() override {
    if (introduction_ && !introduction_->done()) return;
    unschedule();
    if (introduction_) {
      if (introduction_->error() != nullptr) return fail(*introduction_->error());
      message_.route.envelope.tag = introduction_->words[0];
    }
    message_.start(*this);
  }

  Incoming message_;
  int partitions_;
  std::shared_ptr<Letter<Receive>> introduction_;
};

Route partitioned_route(const Comm& comm, bool sending, int rank, int tag) {
  Route route = route_to(comm, rank, tag);
  if (!sending) route.envelope.source = rank;
  route.envelope.channel = Channel::kPartitioned;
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
