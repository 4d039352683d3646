// Puts each sender's messages in order, and decides who may send postcards here.
#include "protocol/postcard/post_office.hpp"

namespace tidelock::protocol::postcard {
namespace {

constexpr std::uint64_t kBackOff = 8;
constexpr std::uint64_t kLatestInvitation = 1 << 20;
// A loss costs up to two ticks, which is what about this many postcards save.
constexpr std::uint64_t kWorthALoss = 8192;
// A guest that has sent none of so many messages gives its place to another.
constexpr std::uint64_t kIdleFor = 1024;
// Letters count a little towards a receipt, in case the last one was lost.
constexpr std::uint64_t kLetterCost = 64;

}  // namespace

bool PostOffice::follows_postcards(const wire::Record& record) const {
  const auto stamp = record.as<Stamp>();
  const auto found = peers_.find(record.header.source);
  if (!stamp || found == peers_.end()) return false;
  const std::uint64_t taken = found->second.taken;
  return stamp->number > (stamp->purpose == Purpose::kLetter ? taken + 1 : taken);
}

void PostOffice::on_record(const wire::Record& record) {
  Bytes rest = record.body;
  const auto stamp = wire::take<Stamp>(rest);
  if (!stamp) return;
  Peer& peer = peer_of(record.header.source);
  acknowledge(peer, stamp->taken);
  switch (stamp->purpose) {
    case Purpose::kPostcard:
      if (stamp->number > peer.taken && !peer.early.contains(stamp->number)) stop(peer);
      [[fallthrough]];
    case Purpose::kLetter:
      if (rest.size() > peer.longest) prefer_letters();
      take(peer, stamp->number, rest);
      owe(peer, kLetterCost);
      if (peer.guest != Guest::kWelcome && peer.taken >= peer.invite_at) invite(peer);
      return;
    case Purpose::kInvitation:
      if (const auto address = wire::take<Address>(rest); address && open()) {
        peer.address = address;
        measure_path(peer);
        probe(peer);
      }
      return;
    case Purpose::kWelcome:
    case Purpose::kStop:
      peer.welcomes_us = stamp->purpose == Purpose::kWelcome && peer.address;
      return;
    default:
      return;
  }
}

void PostOffice::on_datagrams(Bytes datagrams) {
  if (!address_) return;
  const Time latest = host_.lease_clock() + longest_lag_;
  while (const auto cover = wire::take<Cover>(datagrams)) {
    const auto found = peers_.find(cover->source);
    if (!cover->token.matches(address_->token) || cover->bytes > datagrams.size() ||
        Time(cover->clock) > latest || found == peers_.end() || !host_.is_heeded(cover->source)) {
      return;
    }
    on_piece(found->second, *cover, datagrams.first(cover->bytes));
    datagrams = datagrams.subspan(cover->bytes);
  }
}

// Pieces that come out of order count as lost.
void PostOffice::on_piece(Peer& peer, const Cover& cover, Bytes piece) {
  if (cover.offset == 0) {
    if (const wire::Record whole = wire::take_record(piece)) return on_postcard(peer, whole);
    peer.pieces.clear();
    peer.pieces_number = cover.number;
  }
  if (peer.guest == Guest::kNo || cover.number != peer.pieces_number ||
      cover.offset != peer.pieces.size()) {
    return;
  }
  std::ranges::copy(piece, peer.pieces.extend(piece.size()));
  Bytes joined = peer.pieces.view();
  if (const wire::Record whole = wire::take_record(joined)) on_postcard(peer, whole);
}

void PostOffice::on_postcard(Peer& peer, const wire::Record& record) {
  Bytes rest = record.body;
  const auto stamp = wire::take<Stamp>(rest);
  if (!stamp) return;
  acknowledge(peer, stamp->taken);
  if (stamp->purpose == Purpose::kPostcard) {
    ++peer.postcards;
    // Counted first, since an answer to the message settles it.
    peer.owed += cost_of(rest.size());
    take(peer, stamp->number, rest);
    owe(peer, 0);
  } else if (stamp->purpose == Purpose::kProbe && peer.guest == Guest::kInvited) {
    const auto address = wire::take<Address>(rest);
    if (!address) return;
    if (!std::exchange(peer.address, address)) measure_path(peer);
    peer.guest = Guest::kWelcome;
    tell(peer, Purpose::kWelcome);
  }
}

// The senders' credit bounds what is early.
void PostOffice::take(Peer& peer, std::uint64_t number, Bytes message) {
  if (number <= peer.taken) return;
  if (number > peer.taken + 1) {
    const auto [place, is_new] = peer.early.try_emplace(number);
    if (is_new) std::ranges::copy(message, place->second.extend(message.size()));
    return;
  }
  peer.heard_at = ++deliveries_;
  end_burst();
  ++peer.taken;
  host_.deliver(peer.rank, message);
  while (!peer.early.empty() && peer.early.begin()->first == peer.taken + 1) {
    const auto next = peer.early.extract(peer.early.begin());
    ++peer.taken;
    host_.deliver(peer.rank, next.mapped().view());
  }
}

void PostOffice::owe(Peer& peer, std::uint64_t cost) {
  if (peer.guest != Guest::kWelcome) return;
  peer.owed += cost;
  if (peer.owed >= address_->window / 2) post(peer, Purpose::kReceipt);
}

void PostOffice::pay_debts() {
  for (Peer* peer : guests_) {
    const bool awaited = peer->guest == Guest::kWelcome && peer->owed >= cost_of(0);
    if (awaited && std::exchange(peer->is_overdue, true)) post(*peer, Purpose::kReceipt);
  }
}

void PostOffice::invite(Peer& peer) {
  peer.invite_after = std::min(peer.invite_after * kBackOff, kLatestInvitation);
  peer.invite_at = peer.taken + peer.invite_after;
  if (peer.guest == Guest::kNo) {
    if (!open() || !make_place_for_guest()) return;
    guests_.push_back(&peer);
  }
  peer.guest = Guest::kInvited;
  peer.postcards = 0;
  tell(peer, Purpose::kInvitation, wire::bytes_of(*address_));
}

bool PostOffice::make_place_for_guest() {
  if (guests_.size() < kMostGuests) return true;
  Peer& idlest = **std::ranges::min_element(guests_, {}, &Peer::heard_at);
  if (deliveries_ - idlest.heard_at < kIdleFor) return false;
  stop(idlest);
  return true;
}

void PostOffice::stop(Peer& peer) {
  if (std::exchange(peer.guest, Guest::kNo) == Guest::kNo) return;
  std::erase(guests_, &peer);
  peer.pieces = {};
  if (peer.postcards >= kWorthALoss) peer.invite_after = kFirstInvitation;
  peer.invite_at = peer.taken + peer.invite_after;
  tell(peer, Purpose::kStop);
}

}  // namespace tidelock::protocol::postcard
