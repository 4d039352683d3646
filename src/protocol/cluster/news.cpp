// The log of news, and how much of it each peer has.
#include "protocol/cluster/news.hpp"

#include <algorithm>

namespace tidelock::protocol::cluster {
namespace {

constexpr std::size_t kItemsPerBatch = 80;  // of 17 bytes

std::uint64_t scramble(std::uint64_t bits) {
  for (int round = 0; round < 3; ++round) bits = (bits ^ (bits >> 31)) * 0x9e3779b97f4a7c15 + 1;
  return bits;
}

}  // namespace

bool News::add(const NewsItem& item) {
  if (!known_.insert(item).second) return false;
  log_.push_back(item);
  const std::uint64_t head = std::uint64_t{item.subject} << 8 | static_cast<unsigned>(item.kind);
  digest_ += scramble(scramble(scramble(head) ^ item.detail) ^ item.version);
  return true;
}

void News::note_received(MachineId from, const NewsBatch& batch) {
  std::uint32_t& received = peers_[from].received;
  if (batch.first > received) return;
  received = std::max<std::uint32_t>(received, batch.first + batch.items.size());
}

void News::describe(Heartbeat& heartbeat, MachineId to) const {
  heartbeat.news_digest = digest_;
  heartbeat.news_received = peers_[to].received;
}

void News::compare(MachineId from, const Heartbeat& heartbeat) {
  Peer& peer = peers_[from];
  if (heartbeat.news_digest == digest_) {
    peer.sent = peer.received = log_.size();
  } else {
    peer.sent = std::min<std::size_t>(heartbeat.news_received, log_.size());
  }
}

NewsBatch News::next_batch(MachineId to) {
  const std::uint32_t first = peers_[to].sent;
  const std::uint32_t end = std::min(first + kItemsPerBatch, log_.size());
  peers_[to].sent = end;
  return {first, {log_.begin() + first, log_.begin() + end}};
}

}  // namespace tidelock::protocol::cluster
