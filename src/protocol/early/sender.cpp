#include "protocol/early/sender.hpp"

#include <utility>

namespace tidelock::protocol::early {
namespace {

// Workers sleep during a series, and waking them costs what dozens of copies save. So copies begin
// only when that many messages have followed a break, or sooner if that many came the last time.
constexpr std::uint64_t kManySinceBreak = 128;
constexpr std::uint64_t kLeastSinceBreak = 16;
constexpr std::uint64_t kLeastWithoutGap = 4;
// The engines put more than this into fewer packets.
constexpr std::uint64_t kLongestBurst = 6;
constexpr std::uint64_t kLongestBurstToOne = 3;
constexpr std::size_t kMostPeers = 64;

constexpr Time kAskEvery = 4ms;
constexpr int kQuickAsks = 10;  // which outlast the tick in which an engine takes a new socket
constexpr int kMostDoublings = 11;
constexpr Time kProvenAfter = 1s;

}  // namespace

Sender::Plan Sender::plan(Rank to, std::size_t bytes, std::uint64_t position,
                          std::uint64_t obstacles, Time now) {
  if (std::exchange(obstacles_, obstacles) != obstacles || bytes > wire::kLongestEarlyCopy ||
      ++in_burst_ > kLongestBurst) {
    return break_off();
  }
  Peer* peer = find_or_add(to, now);
  if (peer == nullptr) return {};
  if (std::exchange(peer->burst, bursts_) != bursts_) peer->in_burst = 0;
  if (++peer->in_burst > kLongestBurstToOne) return break_off();
  if (now - std::exchange(peer->sent_at, now) > kLongestGap) peer->without_gap = peer->series = 0;
  const bool pays = ++since_break_ >= (had_many_ ? kLeastSinceBreak : kManySinceBreak);
  if (++peer->without_gap < kLeastWithoutGap || !pays) return {};
  if (!peer->heard_since) return ask(*peer, now);
  if (std::exchange(peer->breaks, breaks_) == breaks_ && peer->series != 0) {
    if (peer->copies - peer->settled == peer->positions.size()) ++peer->settled;
    peer->positions[peer->copies % peer->positions.size()] = position;
    return {Way::kCopy, peer->address, peer->series, peer->copies++};
  }
  peer->series = ++series_;
  peer->copies = peer->settled = 0;
  return {.way = Way::kSeries, .series = peer->series};
}

void Sender::confirmed(Rank from, const wire::EarlyReceipt& receipt,
                       const std::function<void(std::uint64_t position)>& withdraw) {
  const auto found = peers_.find(from);
  if (found == peers_.end() || receipt.series == 0 || receipt.series != found->second.series)
    return;
  for (Peer& peer = found->second; peer.settled < std::min(receipt.taken, peer.copies);
       ++peer.settled) {
    withdraw(peer.positions[peer.settled % peer.positions.size()]);
  }
}

void Sender::forget(const std::function<bool(Rank peer)>& has_failed) {
  std::erase_if(peers_, [&](const auto& each) { return has_failed(each.first); });
}

Sender::Plan Sender::break_off() {
  ++breaks_;
  if (since_break_ >= kLeastSinceBreak) had_many_ = since_break_ >= kManySinceBreak;
  since_break_ = 0;
  return {};
}

Sender::Peer* Sender::find_or_add(Rank rank, Time now) {
  if (const auto found = peers_.find(rank); found != peers_.end()) return &found->second;
  if (peers_.size() == kMostPeers && now - tidied_at_ >= 1s) {
    std::erase_if(peers_, [this](const auto& each) { return each.second.sent_at < tidied_at_; });
    tidied_at_ = now;
  }
  return peers_.size() < kMostPeers ? &peers_[rank] : nullptr;
}

Sender::Plan Sender::ask(Peer& peer, Time now) {
  if (now < peer.ask_at) return {};
  peer.asked = std::min(peer.asked + 1, kQuickAsks + kMostDoublings);
  peer.ask_at = now + kAskEvery * (1 << std::max(peer.asked - kQuickAsks, 0));
  return {Way::kAsk, peer.address};
}

void Sender::answered(Rank from, const Address& address, bool is_heard, Time now) {
  const auto found = peers_.find(from);
  if (found == peers_.end()) return;
  Peer& peer = found->second;
  peer.address = address;
  if (is_heard) {
    peer.heard_since = peer.heard_since.value_or(now);
  } else if (const std::optional<Time> since = std::exchange(peer.heard_since, std::nullopt)) {
    peer.series = 0;
    peer.asked = now - *since >= kProvenAfter ? 0 : kQuickAsks + kMostDoublings;
    peer.ask_at = now + (peer.asked == 0 ? kAskEvery : kAskEvery * (1 << kMostDoublings));
  }
}

}  // namespace tidelock::protocol::early
