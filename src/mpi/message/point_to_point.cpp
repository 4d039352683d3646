// The program's sends and receives: blocking, nonblocking, persistent and combined.
#include "base/clock.hpp"
#include "mpi/binding/api.hpp"
#include "mpi/message/finalize_probe.hpp"
#include "mpi/message/operands.hpp"
#include "mpi/message/progress.hpp"
#include "mpi/message/sender.hpp"
#include "mpi/message/shortage.hpp"

namespace tidelock::mpi::message {
namespace {

using Mode = Send::Mode;

// It is cancelled only for lack of memory, so it makes no copy.
class BlockingSend final : public Send {
 public:
  void refresh() override {}
};

class PersistentSend final : public Send {
 public:
  PersistentSend(Outgoing message, Mode mode) : message_(std::move(message)), mode_(mode) {}
  void restart() override { message_.start(*this, mode_); }

 private:
  Outgoing message_;
  Mode mode_;
};

class PersistentReceive final : public Receive {
 public:
  explicit PersistentReceive(Incoming message) : message_(std::move(message)) {}
  void restart() override { message_.start(*this); }

 private:
  Incoming message_;
};

// A blocking call leaves no request that could stay pending, so an interruption is its failure.
void await(Receive& receive) {
  if (receive.done()) return;
  port::poll();
  const auto done = [&] {
    if (const std::optional<Error> error = receive.interruption()) {
      receive.abort(Error(MPIX_ERR_PROC_FAILED, "{}", error->message()));
    }
    return receive.done();
  };
  wait_for(receive, done);
}

// A send and a receive. Each half runs to its own end, so a live partner is never left waiting.
class Exchange final : public Request {
 public:
  void start(Comm& on, const Outgoing& out, const Incoming& in) {
    begin_call();
    const bool replacing = out.buffer == in.buffer && out.bytes > 0;
    if (replacing) copy_ = packed_copy(out);
    if (in.route.peer == kAnyPeer) receive_.comm = share(on);
    in.start(receive_);
    if (replacing) {
      send_.start(out.route, copy_);
    } else {
      out.start(send_);
    }
  }

  void finish(MPI_Status* out) {
    see_through([this] {
      await(receive_);
      wait_until_done();
    });
    port::see_messages_off();
    copy_status(out, status);
    wait();
  }

  port::Awaited awaited() const override {
    return receive_.done() ? send_.awaited() : receive_.awaited();
  }

  void do_without(Rank finalized_peer) override {
    receive_.done() ? send_.do_without(finalized_peer) : receive_.do_without(finalized_peer);
  }

  void refresh() override {
    if (!receive_.done() || !send_.check()) return;
    status = receive_.status;
    if (receive_.error() != nullptr) fail(*receive_.error());
    if (send_.error() != nullptr) fail(*send_.error());
    complete();
  }

  std::optional<Error> interruption() override { return receive_.interruption(); }
  void prepare_status() override { receive_.prepare_status(); }

  void cancel() override {
    receive_.cancel();
    send_.comm = comm;
    send_.end_locally();
  }

  void on_free() override {
    send_.on_free();
    receive_.on_free();
  }

  void shelter() override {
    send_.shelter();
    receive_.shelter();
  }

 private:
  std::vector<std::byte> copy_;
  Send send_;
  Receive receive_;
};

// A rank that only sends must hear in time of returned credit. But taking the neighbours' messages
// at each send would hold up the rest of a burst.
void prepare_to_send(const Outgoing& message) {
  constexpr unsigned kSendsPerPoll = 64;
  static unsigned sends = 0;
  begin_call();
  const Rank peer = message.route.peer;
  const bool due =
      ++sends % kSendsPerPoll == 0 || (peer != kNoPeer && sender.is_short_of_credit(peer));
  if (due) port::poll();
}

// Most sends are over at once, and then need no object.
bool send_at_once(const Outgoing& message, Mode mode) {
  prepare_to_send(message);
  const Route& route = message.route;
  if (mode != Mode::kStandard || route.peer == kNoPeer) return false;
  Cursor cursor(*message.type, message.count);
  return !obstacle(route.envelope.context, route.peer) &&
         sender.send_whole(route, message.buffer, cursor);
}

const RequestPtr& finished_send() {
  static const auto& finished = *new RequestPtr(std::make_shared<Send>());
  finished->complete();
  return finished;
}

// Whether one of the last few sends came after a long gap. If none did, the program is likely to
// call again at once, and its messages had better share packets than leave one by one.
bool sends_are_sparse() {
  constexpr Time kLongGap = 500us;
  constexpr int kFew = 32;
  static Time last{};
  static int since_gap = 0;
  const Time now = read_clock();
  since_gap = now - std::exchange(last, now) > kLongGap ? 0 : std::min(since_gap + 1, kFew);
  return since_gap < kFew;
}

void send_now(const void* buf, MPI_Count count, MPI_Datatype datatype, int dest, int tag,
              MPI_Comm comm, Mode mode) {
  const Outgoing message(route_to(comm_of(comm), dest, tag), buf, count, datatype);
  if (!send_at_once(message, mode)) {
    BlockingSend send;
    message.start(send, mode);
    complete_or_withdraw(send, [&] { send.wait_until_done(); });
    send.wait();
  }
  if (message.route.peer != kNoPeer && !port::is_neighbour(message.route.peer) &&
      sends_are_sparse())
    port::see_messages_off();
}

MPI_Request start_send(const void* buf, MPI_Count count, MPI_Datatype datatype, int dest, int tag,
                       MPI_Comm comm, Mode mode) {
  Comm& on = comm_of(comm);
  const Outgoing message(route_to(on, dest, tag), buf, count, datatype);
  if (send_at_once(message, mode)) return new_handle(finished_send());
  auto send = make_request<Send>(on);
  MPI_Request handle = new_handle(send);
  message.start(*send, mode);
  return handle;
}

MPI_Request persistent_send(const void* buf, MPI_Count count, MPI_Datatype datatype, int dest,
                            int tag, MPI_Comm comm, Mode mode) {
  Comm& on = comm_of(comm);
  return new_persistent_handle(make_request<PersistentSend>(
      on, Outgoing(route_to(on, dest, tag), buf, count, datatype), mode));
}

}  // namespace
}  // namespace tidelock::mpi::message

namespace tidelock::api {

using namespace mpi;
using message::Incoming;
using message::make_request;
using message::Mode;
using message::Outgoing;
using message::route_from;
using message::route_to;

void Send(const void* buf, MPI_Count count, MPI_Datatype datatype, int dest, int tag,
          MPI_Comm comm) {
  message::send_now(buf, count, datatype, dest, tag, comm, Mode::kStandard);
}

void Isend(const void* buf, MPI_Count count, MPI_Datatype datatype, int dest, int tag,
           MPI_Comm comm, MPI_Request* request) {
  *request = message::start_send(buf, count, datatype, dest, tag, comm, Mode::kStandard);
}

void Send_init(const void* buf, MPI_Count count, MPI_Datatype datatype, int dest, int tag,
               MPI_Comm comm, MPI_Request* request) {
  *request = message::persistent_send(buf, count, datatype, dest, tag, comm, Mode::kStandard);
}

void Ssend(const void* buf, MPI_Count count, MPI_Datatype datatype, int dest, int tag,
           MPI_Comm comm) {
  message::send_now(buf, count, datatype, dest, tag, comm, Mode::kSynchronous);
}

void Issend(const void* buf, MPI_Count count, MPI_Datatype datatype, int dest, int tag,
            MPI_Comm comm, MPI_Request* request) {
  *request = message::start_send(buf, count, datatype, dest, tag, comm, Mode::kSynchronous);
}

void Ssend_init(const void* buf, MPI_Count count, MPI_Datatype datatype, int dest, int tag,
                MPI_Comm comm, MPI_Request* request) {
  *request = message::persistent_send(buf, count, datatype, dest, tag, comm, Mode::kSynchronous);
}

void Rsend(const void* buf, MPI_Count count, MPI_Datatype datatype, int dest, int tag,
           MPI_Comm comm) {
  message::send_now(buf, count, datatype, dest, tag, comm, Mode::kStandard);
}

void Irsend(const void* buf, MPI_Count count, MPI_Datatype datatype, int dest, int tag,
            MPI_Comm comm, MPI_Request* request) {
  *request = message::start_send(buf, count, datatype, dest, tag, comm, Mode::kStandard);
}

void Rsend_init(const void* buf, MPI_Count count, MPI_Datatype datatype, int dest, int tag,
                MPI_Comm comm, MPI_Request* request) {
  *request = message::persistent_send(buf, count, datatype, dest, tag, comm, Mode::kStandard);
}

void Recv(void* buf, MPI_Count count, MPI_Datatype datatype, int source, int tag, MPI_Comm comm,
          MPI_Status* status) {
  Comm& on = comm_of(comm);
  const Incoming incoming(route_from(on, source, tag), buf, count, datatype);
  message::begin_call();
  message::Receive receive;
  receive.comm = share(on);
  incoming.start(receive);
  message::complete_or_withdraw(receive, [&] { message::await(receive); });
  copy_status(status, receive.status);
  receive.wait();
}

void Irecv(void* buf, MPI_Count count, MPI_Datatype datatype, int source, int tag, MPI_Comm comm,
           MPI_Request* request) {
  Comm& on = comm_of(comm);
  const Incoming incoming(route_from(on, source, tag), buf, count, datatype);
  auto receive = make_request<message::Receive>(on);
  *request = new_handle(receive);
  message::begin_call();
  incoming.start(*receive);
}

void Recv_init(void* buf, MPI_Count count, MPI_Datatype datatype, int source, int tag,
               MPI_Comm comm, MPI_Request* request) {
  Comm& on = comm_of(comm);
  *request = message::new_persistent_handle(make_request<message::PersistentReceive>(
      on, Incoming(route_from(on, source, tag), buf, count, datatype)));
}

void Sendrecv(const void* sendbuf, MPI_Count sendcount, MPI_Datatype sendtype, int dest,
              int sendtag, void* recvbuf, MPI_Count recvcount, MPI_Datatype recvtype, int source,
              int recvtag, MPI_Comm comm, MPI_Status* status) {
  Comm& on = comm_of(comm);
  message::Exchange exchange;
  exchange.start(on, {route_to(on, dest, sendtag), sendbuf, sendcount, sendtype},
                 {route_from(on, source, recvtag), recvbuf, recvcount, recvtype});
  exchange.finish(status);
}

void Isendrecv(const void* sendbuf, MPI_Count sendcount, MPI_Datatype sendtype, int dest,
               int sendtag, void* recvbuf, MPI_Count recvcount, MPI_Datatype recvtype, int source,
               int recvtag, MPI_Comm comm, MPI_Request* request) {
  Comm& on = comm_of(comm);
  auto exchange = make_request<message::Exchange>(on);
  exchange->start(on, {route_to(on, dest, sendtag), sendbuf, sendcount, sendtype},
                  {route_from(on, source, recvtag), recvbuf, recvcount, recvtype});
  *request = new_handle(std::move(exchange));
}

void Sendrecv_replace(void* buf, MPI_Count count, MPI_Datatype datatype, int dest, int sendtag,
                      int source, int recvtag, MPI_Comm comm, MPI_Status* status) {
  Sendrecv(buf, count, datatype, dest, sendtag, buf, count, datatype, source, recvtag, comm,
           status);
}

void Isendrecv_replace(void* buf, MPI_Count count, MPI_Datatype datatype, int dest, int sendtag,
                       int source, int recvtag, MPI_Comm comm, MPI_Request* request) {
  Isendrecv(buf, count, datatype, dest, sendtag, buf, count, datatype, source, recvtag, comm,
            request);
}

}  // namespace tidelock::api
