// Facts that every machine must learn. Each machine logs them in the order in which it heard them
// and passes its log on, so a fact outlives its announcer. Heartbeats compare logs and repair loss.
#pragma once

#include <boost/range/iterator_range_core.hpp>
#include <functional>
#include <map>

#include "protocol/cluster/datagram.hpp"

namespace tidelock::protocol::cluster {

class News {
 public:
  explicit News(std::size_t machines) : peers_(machines) {}
  void grow(std::size_t machines) { peers_.resize(machines); }

  struct Entry {
    std::uint32_t position = 0;  // in the log
    int rounds = 0;
  };
  // Finds an item by its first three fields too.
  struct Order {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    using Start = std::tuple<NewsItem::Kind, std::uint32_t, std::uint64_t>;
    bool operator()(const NewsItem& one, const NewsItem& other) const { return one < other; }
    bool operator()(const NewsItem& item, const Start& start) const {
      return Start(item.kind, item.subject, item.detail) < start;
    }
    bool operator()(const Start& start, const NewsItem& item) const {
      return start < Start(item.kind, item.subject, item.detail);
    }
  };
  using Items = std::map<NewsItem, Entry, Order>;

  // Returns whether the item is new. A kRank or kMemberOrder replaces its lower versions.
  bool add(const NewsItem& item);
  // The caller must not add them again, or the logs would never seem the same. Items of the kind
  // `but` stay, and take no time.
  void forget_if(const std::function<bool(const NewsItem&)>& is_obsolete,
                 std::optional<NewsItem::Kind> but = {});
  // For each of the Rounds. Drops the items that all have, if no later machine or rank needs them.
  void count_round(const std::function<bool(const NewsItem&)>& is_passing);
  boost::iterator_range<Items::const_iterator> items_of(NewsItem::Kind kind) const;
  bool has(NewsItem::Kind kind, std::uint32_t subject) const;
  std::size_t kept() const { return known_.size() + dropped_.size(); }
  std::uint32_t logged() const { return logged_; }
  std::uint32_t received_from(MachineId peer) const { return peers_[peer].received; }
  // The caller adds the batch's items.
  void note_received(MachineId from, const NewsBatch& batch);

  void describe(Heartbeat& heartbeat, MachineId to) const;
  // Whatever the heartbeat's sender may lack becomes unsent again.
  void compare(MachineId from, const Heartbeat& heartbeat);

  void start_over(MachineId to) { peers_[to].sent = 0; }
  std::uint32_t sent_to(MachineId peer) const { return peers_[peer].sent; }
  bool has_unsent(MachineId to) const { return peers_[to].sent < logged_; }
  NewsBatch next_batch(MachineId to);

 private:
  struct Peer {
    std::uint32_t sent = 0;      // of this machine's log
    std::uint32_t received = 0;  // of the peer's log, without a gap
  };

  Items::node_type remove(Items::iterator item);

  Items known_;
  Items dropped_;                                 // that others may still pass on
  std::map<std::uint32_t, const NewsItem*> log_;  // by position
  std::uint32_t logged_ = 0;
  std::uint64_t digest_ = 0;  // of the items, in any order
  std::vector<Peer> peers_;
};

}  // namespace tidelock::protocol::cluster
