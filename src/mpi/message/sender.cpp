// The sending half of the message protocol: credit, offers and streams.
#include "mpi/message/sender.hpp"

#include <mpi-ext.h>

#include <algorithm>
#include <vector>

namespace tidelock::mpi::message {

void Sender::start(Send& send, Send::Mode mode) {
  const Route& route = send.route_;
  const std::int64_t bytes = send.cursor_.remaining();
  const bool lent = bytes > kLongestUnlent && send.type_->dense &&
                    port::machine_of(route.peer) == port::machine_of(port::my_rank());
  std::int64_t& credit = peers_[route.peer].eager_credit;
  const bool eager =
      mode == Send::Mode::kStandard && !lent && bytes <= kMaxEarly && credit >= eager_cost(bytes);
  if (eager && bytes <= kMaxPayload) {
    credit -= eager_cost(bytes);
    send_frame(route.peer, EagerFrame{FrameKind::kEager, route.envelope}, bytes,
               [&](MutableBytes out) { send.cursor_.pack(send.buffer_, out); });
    return send.complete();
  }
  // Where early bytes only save time, they leave half of the credit to eager messages.
  const std::int64_t early =
      eager || (!lent && credit >= kEagerCredit / 2) ? std::min(bytes, kMaxEarly) : 0;
  if (early > 0) credit -= eager_cost(early);
  send.id_ = ++offers_made_ * port::world_size() + port::my_rank();
  offers_.emplace(send.id_, &send);
  OfferFrame offer{
      FrameKind::kOffer, route.envelope, send.id_, bytes, static_cast<std::int32_t>(early), !eager};
  if (lent) offer.loan = send.lender_.lend(byte_at(send.buffer_, send.type_->true_lb));
  send_frame(route.peer, offer);
  for (send.wanted_ = early; send.wanted_ > 0;) send_piece(send, FrameKind::kEarly);
  if (eager) finish(send);
}

void Sender::cancel(Send& send) {
  if (send.id_ == 0 || send.is_linked()) return;  // not offered yet, or already matched
  send_frame(send.route_.peer, StreamFrame{FrameKind::kCancel, send.id_});
  // A program that sends to itself expects to know at once whether it must still receive.
  send.cancelling_ = send.route_.peer == port::my_rank();
  port::wait_until([&] { return !send.cancelling_ || send.done(); });
}

void Sender::forget(Send& send) {
  if (send.is_linked()) {
    auto& accepted = peers_[send.route_.peer].accepted;
    accepted.erase(accepted.iterator_to(send));
  }
  send.lender_.take_back();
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
  Send& send = *offer->second;
  if (frame.bytes == 0) return finish(send);
  Peer& peer = peers_[source];
  send.wanted_ = frame.bytes;
  peer.accepted.push_back(send);
  stream(peer);
}

void Sender::on_cancelled(const StreamFrame& frame) {
  const auto offer = offers_.find(frame.id);
  if (offer == offers_.end()) return;
  offer->second->cancelling_ = false;
  if (frame.bytes == 0) return;
  set_status_cancelled(offer->second->status, true);
  finish(*offer->second);
}

void Sender::on_credit(Rank source, const StreamFrame& frame) {
  Peer& peer = peers_[source];
  (frame.kind == FrameKind::kEagerCredit ? peer.eager_credit : peer.stream_credit) += frame.bytes;
  stream(peer);
}

void Sender::stream(Peer& peer) {
  while (!peer.accepted.empty() && peer.stream_credit >= kMaxPayload) {
    Send& send = peer.accepted.front();
    peer.stream_credit -= send_piece(send, FrameKind::kData);
    if (send.wanted_ == 0) finish(send);
  }
}

std::int64_t Sender::send_piece(Send& send, FrameKind kind) {
  const std::int64_t bytes = std::min(send.wanted_, kMaxPayload);
  send_frame(send.route_.peer, StreamFrame{kind, send.id_, bytes}, bytes,
             [&](MutableBytes out) { send.cursor_.pack(send.buffer_, out); });
  send.wanted_ -= bytes;
  return bytes;
}

void Sender::finish(Send& send) {
  forget(send);
  send.complete();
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
