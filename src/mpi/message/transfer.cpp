// Starting and ending sends and receives, and what stands in their way.
#include "mpi/message/transfer.hpp"

#include <mpi-ext.h>

#include <exception>

#include "mpi/message/finalize_probe.hpp"
#include "mpi/message/hidden_comms.hpp"
#include "mpi/message/progress.hpp"
#include "mpi/message/receiver.hpp"
#include "mpi/message/sender.hpp"
#include "mpi/message/shelter.hpp"
#include "mpi/port/deputy.hpp"
#include "mpi/port/python.hpp"
#include "mpi/port/worlds.hpp"

namespace tidelock::mpi::message {
namespace {

auto& long_transfers = *new boost::intrusive::list<
    Transfer,
    boost::intrusive::member_hook<Transfer, decltype(Transfer::among_long), &Transfer::among_long>,
    boost::intrusive::constant_time_size<false>>;

bool any_long_transfer() {
  while (!long_transfers.empty() && long_transfers.front().done()) long_transfers.pop_front();
  return !long_transfers.empty();
}

// A shorter message leaves at once, but a collective has further steps, of which one on this
// machine may be followed by one between machines. Neighbours copy from each other unaided.
bool needs_deputy(const Route& route, std::int64_t bytes) {
  const bool is_collective = route.envelope.channel == Channel::kCollective;
  if (bytes <= (is_collective ? kMaxPayload : kMaxEarly)) return false;
  if (!is_collective && route.peer != kAnyPeer) return !port::is_neighbour(route.peer);
  return !port::is_neighbour(port::world_start()) ||
         !port::is_neighbour(port::world_start() + port::world_size() - 1) ||
         (route.peer != kAnyPeer && !port::is_neighbour(route.peer));
}

Error no_shelter() { return {MPI_ERR_NO_MEM, "no memory to keep the message after an error"}; }

}  // namespace

void close_collective_channel(const Comm& comm, std::uint64_t first_tag) {
  receiver.close_collective_channel(comm.context, first_tag);
}

std::optional<Error> obstacle(ContextId context, Rank peer) {
  if (port::expelled()) {
    return Error(MPIX_ERR_UNREACHABLE, "this rank's machine has been expelled from the job");
  }
  if (port::revoked(context)) return Error(MPIX_ERR_REVOKED, "the communicator has been revoked");
  if (hidden_comms::any_broken) [[unlikely]] {
    if (std::optional<Error> error = hidden_comms::obstacle(context)) return error;
  }
  if (peer == kAnyPeer) return std::nullopt;
  if (port::failed(peer)) return Error(MPIX_ERR_PROC_FAILED, "{} has failed", port::label_of(peer));
  if (port::cut_off(peer)) {
    return Error(MPIX_ERR_UNREACHABLE, "{} is cut off, and no majority can expel it",
                 port::label_of(peer));
  }
  return std::nullopt;
}

std::optional<Error> wildcard_obstacle(const Comm& comm) {
  if (std::optional<Error> error = obstacle(comm.context, kAnyPeer)) return error;
  for (const Rank rank : std::span(comm.failed()).subspan(comm.acknowledged)) {
    if (!comm.peers().contains(rank)) continue;
    return Error(MPIX_ERR_PROC_FAILED, "{}, a possible sender, has failed and is not acknowledged",
                 port::label_of(rank));
  }
  if (const std::optional<Rank> rank = first_cut_off(comm.peers())) {
    return obstacle(comm.context, *rank);
  }
  return std::nullopt;
}

port::Awaited awaited_on(const Route& route, port::Activity activity) {
  if (route.peer == kAnyPeer) return {activity};
  const bool collective = route.envelope.channel == Channel::kCollective ||
                          route.envelope.channel == Channel::kExposure;
  return {collective ? port::Activity::kCollective : activity, {route.peer}};
}

void Transfer::abort(Error error) {
  if (done()) return;
  withdraw();
  fail(std::move(error));
}

void Transfer::do_without(Rank finalized_peer) { abort(absence_of(finalized_peer)); }

void Transfer::prepare(const Route& route, std::int64_t count, const Datatype& type) {
  reset();
  any_unsheltered = true;
  route_ = route;
  type_ = type.share();
  std::construct_at(&cursor_, type, count);
  among_long.unlink();
  if (needs_deputy(route, cursor_.remaining())) [[unlikely]] {
    long_transfers.push_back(*this);
    port::deputy::hire(any_long_transfer);
  }
}

void Transfer::open_shelter(void* buffer) {
  const std::int64_t rest = cursor_.remaining();
  shelter_ = std::make_unique<Shelter>(
      Shelter{buffer, cursor_, std::make_unique_for_overwrite<std::byte[]>(rest)});
  cursor_ = Cursor(datatype_of(MPI_BYTE), rest);
}

void Send::start(const Route& route, const void* buffer, std::int64_t count, const Datatype& type,
                 Mode mode) {
  prepare(route, count, type);
  buffer_ = buffer;
  if (std::optional<Error> error = obstacle(route.envelope.context, route.peer)) {
    fail(std::move(*error));
  } else {
    sender.start(*this, mode);
  }
}

void Send::start(const Route& route, Bytes bytes) {
  start(route, bytes.data(), std::ssize(bytes), datatype_of(MPI_BYTE));
}

void Send::cancel() {
  end_locally();
  sender.cancel(*this);
}

void Send::refresh() try {
  if (!must_end_locally_ || id_ == 0 || offer_ == Offer::kBeingWithdrawn) return;
  must_end_locally_ = false;
  copy_to_shelter();
  const auto heir = std::make_shared<Send>();
  adopt(heir);  // which may let in another thread
  if (id_ == 0) return heir->complete();
  sender.hand_over(*this, *heir);
  complete();
} catch (const std::bad_alloc&) {
  return;  // it then waits for its receiver
}

void Send::shelter() {
  try {
    copy_to_shelter();
  } catch (const std::bad_alloc&) {
    send_frame(route_.peer, StreamFrame{FrameKind::kAbandoned, id_});
    abort(no_shelter());
  }
}

void Send::copy_to_shelter() {
  if (id_ == 0 || shelter_) return;
  open_shelter(nullptr);
  shelter_->cursor.pack(buffer_, MutableBytes(shelter_->bytes.get(), cursor_.remaining()));
  buffer_ = shelter_->bytes.get();
  lender_.take_back();  // the receiver then asks for a stream
}

// Python frees the buffer with the request, or else at its own end, before MPI_Finalize.
void Send::on_free() {
  must_end_locally_ = false;
  if (id_ != 0 && port::python::is_running()) shelter();
}

void Send::withdraw() {
  if (id_ == 0) return;
  // Its call could not wait any longer, for a reason of which the receiver will hear nothing else.
  if (std::uncaught_exceptions() > 0 && route_.envelope.channel != Channel::kCollective) {
    send_frame(route_.peer, StreamFrame{FrameKind::kAbandoned, id_});
  }
  sender.forget(*this);
}

void Receive::start(const Route& route, void* buffer, std::int64_t count, const Datatype& type) {
  prepare(route, count, type);
  buffer_ = buffer;
  receiver.start(*this);
}

void Receive::start(const Route& route, MutableBytes bytes) {
  start(route, bytes.data(), std::ssize(bytes), datatype_of(MPI_BYTE));
}

void Receive::start(const Arrival& arrival, void* buffer, std::int64_t count,
                    const Datatype& type) {
  prepare(arrival.route, count, type);
  buffer_ = buffer;
  receiver.deliver_claimed(*this, arrival);
}

void Receive::cancel() {
  if (!link_.is_linked()) return;
  withdraw();
  set_status_cancelled(status, true);
  complete();
}

std::optional<Error> Receive::interruption() {
  if (route_.peer != kAnyPeer) return std::nullopt;
  std::optional<Error> error = wildcard_obstacle(*comm);
  if (!error) return std::nullopt;
  if (error->error_class() == MPIX_ERR_PROC_FAILED) {
    return Error(MPIX_ERR_PROC_FAILED_PENDING, "{}", error->message());
  }
  abort(std::move(*error));
  return std::nullopt;
}

void Receive::shelter() {
  if ((!link_.is_linked() && id_ == 0) || shelter_) return;
  try {
    open_shelter(buffer_);
  } catch (const std::bad_alloc&) {
    return abort(no_shelter());
  }
  buffer_ = shelter_->bytes.get();
}

void Receive::leave_shelter() {
  if (!shelter_) return;
  const std::unique_ptr<Shelter> shelter = std::move(shelter_);
  if (error() != nullptr && error()->error_class() != MPI_ERR_TRUNCATE) return;
  const std::int64_t received = shelter->cursor.remaining() - cursor_.remaining();
  shelter->cursor.unpack(shelter->buffer, Bytes(shelter->bytes.get(), received));
  cursor_ = shelter->cursor;
  buffer_ = shelter->buffer;
}

bool Receive::is_the_programs() const {
  return route_.envelope.channel == Channel::kProgram || persistent;
}

void Receive::withdraw() { receiver.forget(*this); }

}  // namespace tidelock::mpi::message
