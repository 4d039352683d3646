// Chooses the way for each message, and keeps the copies of postcards.
#include <boost/container/static_vector.hpp>

#include "protocol/postcard/post_office.hpp"
#include "protocol/timing.hpp"

namespace tidelock::protocol::postcard {
namespace {

constexpr int kShortBurstsNeeded = 4;
constexpr std::size_t kShortestDatagram = 512;
constexpr std::size_t kLongestProbe = 9000;
constexpr std::size_t kHeadBytes = sizeof(wire::Header) + sizeof(Stamp);

}  // namespace

// A message that could tell of an abandoned request must end that request's lease here: see
// lease_clock.hpp. A postcard cannot move the clock, so it is refused if the clock is behind. The
// origin gave up well after the lease ended, and that margin covers a chain through every machine.
PostOffice::PostOffice(Rank self, std::size_t machines, wire::Queue& copies, Host& host)
    : self_(self),
      longest_lag_((timing::kPromise - timing::kLease) / machines),
      host_(host),
      copies_(copies) {}

PostOffice::Peer& PostOffice::peer_of(Rank rank) {
  if (const auto found = peers_.find(rank); found != peers_.end()) return found->second;
  Peer& peer = peers_[rank];
  peer.rank = rank;
  peer.last_burst = &last_bursts_[host_.machine_of(rank)];
  return peer;
}

wire::Header PostOffice::header_to(const Peer& peer, std::size_t tail_bytes) const {
  return {static_cast<std::uint32_t>(sizeof(Stamp) + tail_bytes), wire::Kind::kMessage, self_,
          peer.rank};
}

Stamp PostOffice::stamp_for(Peer& peer, Purpose purpose) {
  peer.owed = 0;
  peer.is_overdue = false;
  Stamp stamp{};
  stamp.purpose = purpose;
  stamp.number = peer.sent;
  stamp.taken = peer.taken;
  return stamp;
}

bool PostOffice::is_in_short_burst(const Peer& peer) {
  if (std::exchange(burst_has_ended_, false)) {
    ++bursts_;
    followers_ = 0;
    short_bursts_needed_ = std::max(short_bursts_needed_ - 1, 0);
  }
  if (std::exchange(*peer.last_burst, bursts_) == bursts_) {
    if (followers_ == kMostFollowers) {
      short_bursts_needed_ = kShortBurstsNeeded + 1;
    } else {
      ++followers_;
    }
  }
  return short_bursts_needed_ == 0;
}

bool PostOffice::suits_postcard(Peer& peer, std::size_t bytes) {
  if (bytes > peer.longest) prefer_letters();
  if (letters_preferred_ > 0) {
    --letters_preferred_;
    return false;
  }
  return is_in_short_burst(peer) && peer.welcomes_us &&
         peer.cost_under_way + cost_of(bytes) <= peer.address->window && host_.is_heeded(peer.rank);
}

std::byte* PostOffice::begin(Rank destination, std::size_t bytes) {
  Peer& peer = peer_of(destination);
  const wire::Header header = header_to(peer, bytes);
  ++peer.sent;
  if (!suits_postcard(peer, bytes)) {
    return wire::put(host_.begin_record(header), stamp_for(peer, Purpose::kLetter));
  }
  writing_ = &peer;
  writing_bytes_ = bytes;
  make_room(wire::record_bytes(header.body_bytes));
  return wire::put(wire::start_record(copies_.space(), header),
                   stamp_for(peer, Purpose::kPostcard));
}

// A rank that stops or dies before the copy is kept has not returned from its call.
void PostOffice::end() {
  if (writing_ == nullptr) return host_.end_record(true);
  Peer& peer = *std::exchange(writing_, nullptr);
  const Bytes record(copies_.space(), wire::record_bytes(sizeof(Stamp) + writing_bytes_));
  const Outcome outcome = send(peer, record);
  if (outcome != Outcome::kSent) {
    if (outcome == Outcome::kTooLong) {
      const std::size_t before = peer.piece_bytes;
      measure_path(peer);
      // If the path is the same, this system cannot cut datagrams.
      if (peer.piece_bytes == before) peer.longest = before - kHeadBytes;
    }
    return tell(peer, Purpose::kLetter, record.subspan(kHeadBytes, writing_bytes_));
  }
  peer.under_way.push({peer.sent, cost_of(writing_bytes_), copies_.end()});
  peer.cost_under_way += cost_of(writing_bytes_);
  copies_.keep(record.size());
}

// A copy is in the outbox before it is dropped, so a death in between loses nothing.
void PostOffice::make_room(std::size_t bytes) {
  for (; !copies_.has_room(bytes); copies_.drop_oldest()) {
    const wire::Record copy = copies_.oldest();
    if (copy.header.kind == kCancelled) continue;
    std::ranges::copy(copy.body, host_.begin_record(copy.header));
    host_.end_record(false);
  }
}

void PostOffice::acknowledge(Peer& peer, std::uint64_t taken) {
  for (; !peer.under_way.empty() && peer.under_way.front().number <= taken;
       peer.under_way.pop_front()) {
    peer.cost_under_way -= peer.under_way.front().cost;
    copies_.cancel(peer.under_way.front().copy);
  }
}

void PostOffice::tell(Peer& peer, Purpose purpose, Bytes tail) {
  std::byte* body = host_.begin_record(header_to(peer, tail.size()));
  std::ranges::copy(tail, wire::put(body, stamp_for(peer, purpose)));
  host_.end_record(true);
}

void PostOffice::post(Peer& peer, Purpose purpose, Bytes tail) {
  alignas(8) std::array<std::byte, kLongestProbe> record;
  const wire::Header header = header_to(peer, tail.size());
  std::byte* body = wire::start_record(record.data(), header);
  std::ranges::copy(tail, wire::put(body, stamp_for(peer, purpose)));
  send(peer, Bytes(record).first(wire::record_bytes(header.body_bytes)));
}

// It fills a datagram, because some tunnels lose only those.
void PostOffice::probe(Peer& peer) {
  std::vector<std::byte> tail(std::min(peer.piece_bytes, kLongestProbe) - kHeadBytes);
  std::ranges::copy(wire::bytes_of(*address_), tail.begin());
  post(peer, Purpose::kProbe, tail);
}

void PostOffice::measure_path(Peer& peer) {
  const std::size_t each =
      std::clamp(host_.datagram_bytes(*peer.address), kShortestDatagram, kMostBytesAtOnce) / 8 * 8;
  peer.piece_bytes = each - sizeof(Cover);
  peer.longest = std::min(kMostPieces, kMostBytesAtOnce / each) * peer.piece_bytes - kHeadBytes;
}

PostOffice::Outcome PostOffice::send(const Peer& peer, Bytes record) {
  boost::container::static_vector<Cover, kMostPieces> covers;
  boost::container::static_vector<Bytes, 2 * kMostPieces> parts;
  Cover cover{peer.address->token, host_.lease_clock().count(), peer.sent, self_};
  for (; cover.offset < record.size(); cover.offset += cover.bytes) {
    cover.bytes = std::min(peer.piece_bytes, record.size() - cover.offset);
    parts.push_back(wire::bytes_of(covers.emplace_back(cover)));
    parts.push_back(record.subspan(cover.offset, cover.bytes));
  }
  return host_.send(*peer.address, {parts.data(), parts.size()}, sizeof cover + peer.piece_bytes);
}

bool PostOffice::open() {
  if (!address_) address_ = host_.open();
  return address_.has_value();
}

}  // namespace tidelock::protocol::postcard
