// The log of news, and how much of it each peer has.
#include "protocol/cluster/news.hpp"

#include <algorithm>

#include "base/scramble.hpp"
#include "protocol/cluster/rounds.hpp"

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
  if (known_.contains(item) || dropped_.contains(item)) return false;
  if (item.kind == NewsItem::Kind::kRank || item.kind == NewsItem::Kind::kMemberOrder) {
    const auto other = known_.find(Order::Start(item.kind, item.subject, item.detail));
    if (other != known_.end()) {
      if (other->first.version > item.version) return false;
      remove(other);
    }
  }
  const auto place = known_.emplace(item, Entry{logged_}).first;
  log_.emplace_hint(log_.end(), logged_++, &place->first);
  digest_ += digest_of(item);
  return true;
}

News::Items::node_type News::remove(Items::iterator item) {
  digest_ -= digest_of(item->first);
  log_.erase(item->second.position);
  return known_.extract(item);
}

void News::forget_if(const std::function<bool(const NewsItem&)>& is_obsolete,
                     std::optional<NewsItem::Kind> but) {
  for (auto next = known_.begin(); next != known_.end();) {
    if (next->first.kind == but) {
      next = known_.upper_bound(Order::Start(next->first.kind, UINT32_MAX, UINT64_MAX));
    } else if (const auto item = next++; is_obsolete(item->first)) {
      remove(item);
    }
  }
}

void News::count_round(const std::function<bool(const NewsItem&)>& is_passing) {
  for (auto& [item, entry] : dropped_) ++entry.rounds;
  std::erase_if(dropped_, [](const auto& each) { return each.second.rounds >= kRoundsToForget; });
  for (auto next = known_.begin(); next != known_.end();) {
    const auto item = next++;
    if (is_passing(item->first) && ++item->second.rounds == kRoundsToSpread)
      dropped_.insert(remove(item));
  }
}

boost::iterator_range<News::Items::const_iterator> News::items_of(NewsItem::Kind kind) const {
  return {known_.lower_bound(Order::Start(kind, 0, 0)),
          known_.upper_bound(Order::Start(kind, UINT32_MAX, UINT64_MAX))};
}

bool News::has(NewsItem::Kind kind, std::uint32_t subject) const {
  return known_.lower_bound(Order::Start(kind, subject, 0)) !=
         known_.lower_bound(Order::Start(kind, subject + 1, 0));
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
