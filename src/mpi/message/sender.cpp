// The sending half of the message protocol: credit, offers and streams.
#include "mpi/message/sender.hpp"

#include <mpi-ext.h>

#include <algorithm>
#include <vector>

namespace tidelock::mpi::message {

void Sender::start(Send& send, Send::Mode mode) {
  const Route& route = send.route_;
  const std::int64_t bytes = send.cursor_.remaining();
  if (bytes <= kMaxPayload && mode == Send::Mode::kStandard) {
    Peer& peer = peers_[route.peer];
    if (peer.eager_credit >= bytes + kEagerOverhead) {
      peer.eager_credit -= bytes + kEagerOverhead;
      send_frame(route.peer, EagerFrame{FrameKind::kEager, route.envelope}, bytes,
                 [&](MutableBytes out) { send.cursor_.pack(send.buffer_, out); });
      send.complete();
      return;
    }
  }
  send.id_ = ++offers_made_ * port::world_size() + port::my_rank();
  offers_.emplace(send.id_, &send);
  send_frame(route.peer, OfferFrame{FrameKind::kOffer, route.envelope, send.id_, bytes});
}

void Sender::cancel(const Send& send) {
  if (send.id_ == 0 || send.is_linked()) return;  // not offered yet, or already matched
  send_frame(send.route_.peer, OfferFrame{FrameKind::kCancel, send.route_.envelope, send.id_});
}

void Sender::forget(Send& send) {
  if (send.is_linked()) {
    auto& accepted = peers_[send.route_.peer].accepted;
    accepted.erase(accepted.iterator_to(send));
  }
  offers_.erase(std::exchange(send.id_, 0));
}

void Sender::on_accept(Rank source, const StreamFrame& frame) {
  const auto offer = offers_.find(frame.id);
  if (offer == offers_.end()) {
    if (withdrawn_.erase(frame.id) > 0) {
      send_frame(source, StreamFrame{FrameKind::kWithdrawn, frame.id});
    }
    return;
  }
  Peer& peer = peers_[source];
  offer->second->wanted_ = frame.bytes;
  peer.accepted.push_back(*offer->second);
  stream(peer);
}

void Sender::on_cancelled(const StreamFrame& frame) {
  const auto offer = offers_.find(frame.id);
  if (offer == offers_.end()) return;
  Send& send = *offer->second;
  forget(send);
  set_status_cancelled(send.status, true);
  send.complete();
}

void Sender::on_credit(Rank source, const StreamFrame& frame) {
  Peer& peer = peers_[source];
  (frame.kind == FrameKind::kEagerCredit ? peer.eager_credit : peer.stream_credit) += frame.bytes;
  stream(peer);
}

void Sender::stream(Peer& peer) {
  while (!peer.accepted.empty() && peer.stream_credit >= kMaxPayload) {
    Send& send = peer.accepted.front();
    if (const std::int64_t bytes = std::min(send.wanted_, kMaxPayload); bytes > 0) {
      send_frame(send.route_.peer, StreamFrame{FrameKind::kData, send.id_, bytes}, bytes,
                 [&](MutableBytes out) { send.cursor_.pack(send.buffer_, out); });
      peer.stream_credit -= bytes;
      send.wanted_ -= bytes;
    }
    if (send.wanted_ == 0) {
      forget(send);
      send.complete();
    }
  }
}

void Sender::on_news() {
  std::vector<Send*> sends;
  sends.reserve(offers_.size());
  for (const auto& [id, send] : offers_) sends.push_back(send);
  for (Send* send : sends) {
    std::optional<Error> error = obstacle(send->route_.envelope.context, send->route_.peer);
    if (!error) continue;
    // The receiver hears of a failure or a revocation itself, but a cut may heal unnoticed there.
    if (error->error_class() == MPIX_ERR_UNREACHABLE) {
      if (send->is_linked()) {
        send_frame(send->route_.peer, StreamFrame{FrameKind::kWithdrawn, send->id_});
      } else {
        withdrawn_.insert(send->id_);
      }
    }
    send->abort(std::move(*error));
  }
}

}  // namespace tidelock::mpi::message
