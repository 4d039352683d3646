// The log of news, and how much of it each peer has.
#include "protocol/cluster/news.hpp"

#include <algorithm>

#include "base/scramble.hpp"

namespace tidelock::protocol::cluster {
namespace {

constexpr std::size_t kItemBytes = 17;  // without a report
constexpr std::size_t kBatchBytes = 80 * kItemBytes;

std::uint64_t digest_of(const NewsItem& item) {
  const std::uint64_t head = std::uint64_t{item.subject} << 8 | static_cast<unsigned>(item.kind);
  std::uint64_t digest = scramble(scramble(scramble(head) ^ item.detail) ^ item.version);
  for (const std::byte each : item.report)
    digest = scramble(digest ^ std::to_integer<unsigned>(each));
  return digest;
}

}  // namespace

bool News::add(const NewsItem& item) {
  const auto [place, is_new] = known_.insert(item);
  if (!is_new) return false;
  log_.emplace_hint(log_.end(), logged_++, place);
  digest_ += digest_of(item);
  return true;
}

void News::forget_if(const std::function<bool(const NewsItem&)>& is_obsolete) {
  std::erase_if(log_, [&](const auto& entry) {
    if (!is_obsolete(*entry.second)) return false;
    digest_ -= digest_of(*entry.second);
    known_.erase(entry.second);
    return true;
  });
}

void News::note_received(MachineId from, const NewsBatch& batch) {
  std::uint32_t& received = peers_[from].received;
  if (batch.first > received) return;
  received = std::max(received, batch.end);
}

void News::describe(Heartbeat& heartbeat, MachineId to) const {
  heartbeat.news_digest = digest_;
  heartbeat.news_logged = logged_;
  heartbeat.news_received = peers_[to].received;
}

void News::compare(MachineId from, const Heartbeat& heartbeat) {
  Peer& peer = peers_[from];
  if (heartbeat.news_digest == digest_) {
    peer.sent = logged_;
    peer.received = heartbeat.news_logged;
  } else {
    peer.sent = std::min(heartbeat.news_received, logged_);
  }
}

NewsBatch News::next_batch(MachineId to) {
  NewsBatch batch{.first = peers_[to].sent};
  auto next = log_.lower_bound(batch.first);
  for (std::size_t bytes = 0; next != log_.end(); ++next) {
    const NewsItem& item = *next->second;
    bytes += kItemBytes + (item.report.empty() ? 0 : sizeof(std::uint16_t) + item.report.size());
    if (bytes > kBatchBytes && !batch.items.empty()) break;
    batch.items.push_back(item);
  }
  peers_[to].sent = batch.end = next == log_.end() ? logged_ : next->first;
  return batch;
}

}  // namespace tidelock::protocol::cluster
