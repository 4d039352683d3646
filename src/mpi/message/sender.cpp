// The sending half of the message protocol: credit, offers and streams.
#include "mpi/message/sender.hpp"

#include <mpi-ext.h>

#include <algorithm>
#include <vector>

#include "mpi/message/receiver.hpp"
#include "mpi/port/channel.hpp"
#include "mpi/port/withdrawals.hpp"
#include "mpi/port/worlds.hpp"
#include "wire/unique_ids.hpp"

namespace tidelock::mpi::message {
namespace {

void count_message(const Route& route, std::int64_t bytes) {
  const Channel channel = route.envelope.channel;
  if (channel != Channel::kProgram && channel != Channel::kPartitioned) return;
  auto& traffic = port::channel.mailbox->traffic;
  traffic.messages.add(1);
  traffic.message_bytes.add(bytes);
}

}  // namespace

bool Sender::send_whole(const Route& route, const void* buffer, Cursor& cursor) {
  const std::int64_t bytes = cursor.remaining();
  std::int64_t& credit = peers_[route.peer].eager_credit;
  if (bytes > longest_payload(route.peer) || credit < eager_cost(bytes)) return false;
  credit -= eager_cost(bytes);
  send_frame(route.peer, FrameKind::kEager, sizeof(Envelope) + bytes, [&](MutableBytes out) {
    new (out.data()) Envelope(route.envelope);
    cursor.pack(buffer, out.subspan(sizeof(Envelope)));
  });
  count_message(route, bytes);
  return true;
}

void Sender::send_word(const Route& route, std::uint64_t word) {
  if (obstacle(route.envelope.context, route.peer)) return;
  std::int64_t& credit = peers_[route.peer].eager_credit;
  const std::int64_t loan = std::max<std::int64_t>(eager_cost(sizeof word) - credit, 0);
  Cursor cursor(datatype_of(MPI_BYTE), sizeof word);
  credit += loan;
  send_whole(route, &word, cursor);
  credit -= loan;
}

// Credit bounds what one rank leaves with a receiver, but in a gather every rank sends to the same.
// So now and then a collective's send waits for its receive: the more often, the larger the job.
bool Sender::is_far_ahead(Rank peer, std::int64_t bytes) {
  const Rank senders = std::clamp(port::slots(), port::world_size(), port::ranks_so_far());
  const std::int64_t share = kCollectiveLead / senders;
  if (share >= kEagerCredit) return false;
  std::int64_t& lead = peers_[peer].lead;
  lead += eager_cost(bytes);
  if (lead <= share) return false;
  lead = 0;
  return true;
}

void Sender::start(Send& send, Send::Mode mode) {
  const Route& route = send.route_;
  if (route.envelope.channel == Channel::kCollective &&
      is_far_ahead(route.peer, send.cursor_.remaining())) {
    mode = Send::Mode::kSynchronous;
  }
  if (mode == Send::Mode::kStandard && send_whole(route, send.buffer_, send.cursor_)) {
    return send.complete();
  }
  const std::int64_t bytes = send.cursor_.remaining();
  std::int64_t& credit = peers_[route.peer].eager_credit;
  const bool affordable = mode == Send::Mode::kStandard && credit >= eager_cost(bytes);
  const bool near = port::is_neighbour(route.peer);
  const std::int64_t longest =
      receiver.matcher().any_posted() ? kLongestPooledIfBusy : kLongestPooled;
  const bool pooled = near && route.peer != port::my_rank() && affordable && bytes <= longest &&
                      port::send_pool_has_room();
  const bool lent = near && !pooled && bytes > kLongestUnlent && send.type_->dense;
  const bool eager = pooled || (affordable && !lent && bytes <= kMaxEarly);
  // Where early bytes only save time, they leave half of the credit to eager messages.
  const std::int64_t early = eager                                 ? bytes
                             : !lent && credit >= kEagerCredit / 2 ? std::min(bytes, kMaxEarly)
                                                                   : 0;
  if (early > 0) credit -= eager_cost(early);
  send.offer_ = Send::Offer::kOpen;
  send.must_end_locally_ = false;
  do {
    send.id_ = wire::ids_of(port::my_rank()).cyclic(offers_made_++);
  } while (!offers_.emplace(send.id_, &send).second);
  OfferFrame offer{
      FrameKind::kOffer, route.envelope, send.id_, bytes, static_cast<std::int32_t>(early), !eager};
  if (lent) offer.loan = send.lender_.lend(byte_at(send.buffer_, send.type_->true_lb));
  send_frame(route.peer, offer);
  count_message(route, bytes);
  for (send.wanted_ = early; send.wanted_ > 0;) send_piece(send, FrameKind::kEarly);
  if (eager) return finish(send);
  if (mode == Send::Mode::kStandard && bytes <= (near ? kLongestUnlent : kMaxEarly)) {
    peers_[route.peer].unpaid.push_back(send);
  }
}

void Sender::cancel(Send& send) {
  if (send.id_ == 0 || send.offer_ != Send::Offer::kOpen) return;
  send.unpaid_.unlink();
  send.offer_ = Send::Offer::kBeingWithdrawn;
  port::withdraw_offer(send.route_.peer, send.id_);
  // A program that sends to itself expects to know at once whether it must still receive.
  if (send.route_.peer != port::my_rank()) return;
  port::wait_until([&] { return send.offer_ != Send::Offer::kBeingWithdrawn || send.done(); });
}

void Sender::hand_over(Send& send, Send& heir) {
  heir.comm = send.comm;
  heir.route_ = send.route_;
  heir.shelter_ = std::move(send.shelter_);
  heir.buffer_ = send.buffer_;
  heir.cursor_ = send.cursor_;
  heir.wanted_ = send.wanted_;
  heir.id_ = std::exchange(send.id_, 0);
  heir.swap_nodes(send);
  heir.unpaid_.swap_nodes(send.unpaid_);
  heir.among_long.swap_nodes(send.among_long);
  offers_.at(heir.id_) = &heir;
}

void Sender::stop_streaming(Send& send) {
  send.unpaid_.unlink();
  if (!send.is_linked()) return;
  auto& accepted = peers_[send.route_.peer].accepted;
  accepted.erase(accepted.iterator_to(send));
}

void Sender::forget(Send& send) {
  stop_streaming(send);
  send.lender_.take_back();
  send.shelter_.reset();
  offers_.erase(std::exchange(send.id_, 0));
}

void Sender::on_accept(Rank source, const StreamFrame& frame) {
  const auto offer = offers_.find(frame.id);
  if (offer == offers_.end()) return;
  Send& send = *offer->second;
  if (frame.bytes == 0) return finish(send);
  Peer& peer = peers_[source];
  send.offer_ = Send::Offer::kMatched;
  send.wanted_ = frame.bytes;
  send.unpaid_.unlink();
  peer.accepted.push_back(send);
  stream(peer);
}

void Sender::on_claimed(const StreamFrame& frame) {
  if (const auto offer = offers_.find(frame.id); offer != offers_.end()) {
    offer->second->offer_ = Send::Offer::kMatched;
  }
}

void Sender::on_withdrawal_done(std::uint64_t id, bool is_being_matched) {
  const auto offer = offers_.find(id);
  if (offer == offers_.end() || offer->second->offer_ != Send::Offer::kBeingWithdrawn) return;
  Send& send = *offer->second;
  if (is_being_matched) {
    send.offer_ = Send::Offer::kMatched;
  } else {
    set_status_cancelled(send.status, true);
    finish(send);
  }
}

void Sender::on_stop(const StreamFrame& frame) {
  if (const auto offer = offers_.find(frame.id); offer != offers_.end()) {
    stop_streaming(*offer->second);
  }
}

void Sender::on_credit(Rank source, const StreamFrame& frame) {
  Peer& peer = peers_[source];
  (frame.kind == FrameKind::kEagerCredit ? peer.eager_credit : peer.stream_credit) += frame.bytes;
  push(peer);
  stream(peer);
}

void Sender::push(Peer& peer) {
  while (!peer.unpaid.empty()) {
    Send& send = peer.unpaid.front();
    const std::int64_t bytes = send.cursor_.remaining();
    if (peer.eager_credit < eager_cost(bytes)) return;
    peer.eager_credit -= eager_cost(bytes);
    send_frame(send.route_.peer, StreamFrame{FrameKind::kPush, send.id_, bytes});
    for (send.wanted_ = bytes; send.wanted_ > 0;) send_piece(send, FrameKind::kEarly);
    finish(send);
  }
}

void Sender::stream(Peer& peer) {
  while (!peer.accepted.empty() && peer.stream_credit >= kMaxPayload) {
    Send& send = peer.accepted.front();
    peer.stream_credit -= send_piece(send, FrameKind::kData);
    if (send.wanted_ == 0) finish(send);
  }
}

std::int64_t Sender::send_piece(Send& send, FrameKind kind) {
  const std::int64_t bytes = std::min(send.wanted_, longest_payload(send.route_.peer));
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
    send->abort(std::move(*error));
  }
}

}  // namespace tidelock::mpi::message
