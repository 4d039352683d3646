// Facts that every machine must learn. Each machine logs them in the order in which it heard them
// and passes its log on, so a fact outlives its announcer. Heartbeats compare logs and repair loss.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "protocol/cluster/datagram.hpp"

namespace tidelock::protocol::cluster {

class News {
 public:
  explicit News(std::size_t machines) : peers_(machines) {}
  void grow(std::size_t machines) { peers_.resize(machines); }

  // Returns whether the item is new.
  bool add(const NewsItem& item);
  // The caller must not add them again, or the logs would never seem the same.
  void forget_if(const std::function<bool(const NewsItem&)>& is_obsolete);
  const std::set<NewsItem>& items() const { return known_; }
  // The caller adds the batch's items.
  void note_received(MachineId from, const NewsBatch& batch);

  void describe(Heartbeat& heartbeat, MachineId to) const;
  // Whatever the heartbeat's sender may lack becomes unsent again.
  void compare(MachineId from, const Heartbeat& heartbeat);

  void start_over(MachineId to) { peers_[to].sent = 0; }
  bool has_unsent(MachineId to) const { return peers_[to].sent < logged_; }
  NewsBatch next_batch(MachineId to);

 private:
  struct Peer {
    std::uint32_t sent = 0;      // of this machine's log
    std::uint32_t received = 0;  // of the peer's log, without a gap
  };

  std::set<NewsItem> known_;
  std::map<std::uint32_t, std::set<NewsItem>::iterator> log_;  // by position
  std::uint32_t logged_ = 0;
  std::uint64_t digest_ = 0;  // of the items, in any order
  std::vector<Peer> peers_;
};

}  // namespace tidelock::protocol::cluster
