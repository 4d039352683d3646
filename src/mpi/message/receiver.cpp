// The receiving half of the message protocol: delivery, accepting offers and returning credit.
#include "mpi/message/receiver.hpp"

#include <mpi-ext.h>

#include <algorithm>

namespace tidelock::mpi::message {

void Receiver::start(Receive& receive) {
  const Route& route = receive.route_;
  // A message that arrived before its sender failed is still delivered.
  if (Arrival* arrival = matcher_.find_arrival(route.envelope)) {
    deliver(receive, *matcher_.take(*arrival));
  } else if (std::optional<Error> error = obstacle(route.envelope.context, route.peer)) {
    receive.fail(std::move(*error));
  } else {
    matcher_.post(receive);
  }
}

void Receiver::deliver(Receive& receive, const Arrival& arrival) {
  if (arrival.offer == 0) {
    fill(receive, arrival.route, Bytes(arrival.payload.get(), arrival.bytes));
  } else {
    accept(receive, arrival.route, arrival.offer, arrival.bytes);
  }
}

void Receiver::forget(Receive& receive) {
  if (receive.link_.is_linked()) matcher_.unpost(receive);
  if (receive.id_ != 0) streams_.erase(std::exchange(receive.id_, 0));
}

void Receiver::close_collective_channel(ContextId context) {
  closed_to_collectives_.insert(context);
  drop_arrivals([this](const Arrival& arrival) { return unwanted(arrival.route.envelope); });
}

void Receiver::close(ContextId context, bool stragglers) {
  const bool had_broken = closed_to_collectives_.erase(context) > 0;
  if ((stragglers || had_broken) && !port::revoked(context)) closed_.insert(context);
  drop_arrivals([&](const Arrival& arrival) { return arrival.route.envelope.context == context; });
}

void Receiver::on_eager(Rank source, const EagerFrame& frame, Bytes payload) {
  const Route route{frame.envelope, source};
  if (Receive* receive = matcher_.take_posted(frame.envelope)) {
    fill(*receive, route, payload);
  } else if (unwanted(frame.envelope)) {
    repay(source, FrameKind::kEagerCredit, std::ssize(payload) + kEagerOverhead);
  } else {
    auto arrival = std::make_unique<Arrival>();
    arrival->route = route;
    arrival->bytes = std::ssize(payload);
    arrival->payload = std::make_unique_for_overwrite<std::byte[]>(payload.size());
    std::ranges::copy(payload, arrival->payload.get());
    matcher_.keep(std::move(arrival));
  }
}

void Receiver::on_offer(Rank source, const OfferFrame& frame) {
  const Route route{frame.envelope, source};
  if (Receive* receive = matcher_.take_posted(frame.envelope)) {
    accept(*receive, route, frame.id, frame.bytes);
  } else if (!unwanted(frame.envelope)) {
    auto arrival = std::make_unique<Arrival>();
    arrival->route = route;
    arrival->bytes = frame.bytes;
    arrival->offer = frame.id;
    matcher_.keep(std::move(arrival));
  }
}

void Receiver::on_cancel(Rank source, const OfferFrame& frame) {
  if (!matcher_.take_if([&](const Arrival& arrival) { return arrival.offer == frame.id; })
           .empty()) {
    send_frame(source, StreamFrame{FrameKind::kCancelled, frame.id});
  }
}

void Receiver::on_data(Rank source, const StreamFrame& frame, Bytes payload) {
  repay(source, FrameKind::kStreamCredit, frame.bytes);
  const auto stream = streams_.find(frame.id);
  if (stream == streams_.end()) return;
  Receive& receive = *stream->second;
  receive.cursor_.unpack(receive.buffer_, payload);
  receive.expected_ -= frame.bytes;
  if (receive.expected_ == 0) {
    forget(receive);
    finish(receive);
  }
}

void Receiver::on_withdrawn(const StreamFrame& frame) {
  const auto stream = streams_.find(frame.id);
  if (stream == streams_.end()) return;
  stream->second->abort(Error(MPIX_ERR_UNREACHABLE,
                              "world rank {} gave up this message while the network was cut",
                              stream->second->route_.peer));
}

void Receiver::on_news() {
  std::vector<Receive*> receives = matcher_.all_posted();
  for (const auto& [offer, receive] : streams_) receives.push_back(receive);
  for (Receive* receive : receives) {
    const Route& route = receive->route_;
    if (std::optional<Error> error = obstacle(route.envelope.context, route.peer)) {
      receive->abort(std::move(*error));
    }
  }
  drop_arrivals([this](const Arrival& arrival) { return unwanted(arrival.route.envelope); });
}

void Receiver::match(Receive& receive, const Route& route, std::int64_t bytes) {
  receive.route_ = route;
  receive.message_bytes_ = bytes;
  receive.status = status_of(route.envelope, std::min(bytes, receive.cursor_.remaining()));
}

void Receiver::finish(Receive& receive) {
  const std::int64_t bytes = receive.message_bytes_;
  if (status_bytes(receive.status) != bytes) {
    receive.fail(Error(MPI_ERR_TRUNCATE, "a message of {} bytes does not fit a buffer of {}", bytes,
                       status_bytes(receive.status)));
  } else if (!receive.type_->dense && !receive.cursor_.done() &&
             elements_in(*receive.type_, bytes) == MPI_UNDEFINED) {
    receive.fail(Error(MPI_ERR_TYPE, "a message of {} bytes ends inside an element", bytes));
  }
  receive.complete();
}

void Receiver::fill(Receive& receive, const Route& route, Bytes payload) {
  match(receive, route, std::ssize(payload));
  receive.cursor_.unpack(receive.buffer_, payload);
  finish(receive);
  repay(route.peer, FrameKind::kEagerCredit, std::ssize(payload) + kEagerOverhead);
}

void Receiver::accept(Receive& receive, const Route& route, std::uint64_t offer,
                      std::int64_t bytes) {
  match(receive, route, bytes);
  if (std::optional<Error> error = obstacle(route.envelope.context, route.peer)) {
    receive.fail(std::move(*error));
    return;
  }
  receive.expected_ = status_bytes(receive.status);
  send_frame(route.peer, StreamFrame{FrameKind::kAccept, offer, receive.expected_});
  if (receive.expected_ == 0) {
    finish(receive);
  } else {
    receive.id_ = offer;
    streams_.emplace(offer, &receive);
  }
}

bool Receiver::unwanted(const Envelope& envelope) const {
  return port::expelled() || port::revoked(envelope.context) ||
         closed_.contains(envelope.context) ||
         (envelope.channel == Channel::kCollective &&
          closed_to_collectives_.contains(envelope.context));
}

template <class Predicate>
void Receiver::drop_arrivals(Predicate predicate) {
  for (const auto& arrival : matcher_.take_if(predicate)) {
    if (arrival->offer != 0) continue;
    repay(arrival->route.peer, FrameKind::kEagerCredit, arrival->bytes + kEagerOverhead);
  }
}

void Receiver::repay(Rank peer, FrameKind kind, std::int64_t bytes) {
  Debt& debt = debts_[peer];
  std::int64_t& owed = kind == FrameKind::kEagerCredit ? debt.eager : debt.stream;
  owed += bytes;
  if (owed >= kCreditLump) send_frame(peer, StreamFrame{kind, 0, std::exchange(owed, 0)});
}

}  // namespace tidelock::mpi::message
