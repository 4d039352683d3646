// This machine's ranks: the way into their servers, and into their inboxes. Each has a Server of
// its own under a mutex, so fencing is serial for each target.
#pragma once

#include "protocol/data/chores.hpp"
#include "protocol/data/handlers.hpp"
#include "protocol/data/local_rank.hpp"

namespace tidelock::protocol::data {

class LocalRanks {
 public:
  LocalRanks(const ServerSupport& support, Handlers& handlers, Chores& chores);

  // Takes in those of the directory's first `total` ranks that are here. One thread at a time.
  void add_ranks(std::size_t total);
  bool has_entries(Rank first, Rank end);
  void erase_ranks(const Erasure& erased) { by_rank_.erase(erased); }  // that have none
  LocalRank& at(Rank rank) {
    LocalRank* own = by_rank_[rank].load(std::memory_order_acquire);
    return own != nullptr ? *own : for_ended_.begin()->second;
  }
  // Passes over ended ranks whose servers are idle, or whose families the directory has forgotten.
  // Their entries stay, since a record may still come for one.
  template <class Action>
  void each(Action action) {
    for (const std::atomic<LocalRank*>& place : in_service_) {
      if (LocalRank* rank = place.load(std::memory_order_acquire)) action(*rank);
    }
  }
  void world_ended();
  // These three are for the control plane. One entry takes the late records of all the ranks whose
  // worlds have ended. The first returns whether it has hidden any others, which may be freed once
  // every thread has begun a new turn.
  bool hide_ended(Turn& turn);
  void free_hidden() { hidden_.clear(); }
  void describe(Turn& turn, Snapshot& snapshot);

  // The turn keeps that server locked until it leaves, or enters another.
  void enter(Turn& turn, LocalRank& target);
  // Drops every lock that the turn has kept.
  void leave(Turn& turn);
  void with_server(Turn& turn, Rank rank, const std::function<void(Server&)>& action);
  void each_server(Turn& turn, const std::function<void(Server&)>& action);
  // Comes before the rank is told that the window has its new bytes.
  void follow_new_bytes(Turn& turn, Rank rank, ContextId window);

  // Space for a record's body in its destination's inbox.
  std::byte* deliver(Turn& turn, const wire::Header& header) {
    LocalRank& receiver = at(header.destination);
    turn.start_writing(receiver.inbox_mutex);
    if (std::exchange(receiver.to_publish, &turn) != &turn) turn.inboxes.push_back(&receiver);
    const std::size_t bytes = wire::record_bytes(header.body_bytes);
    return wire::start_record(context_.host.deliver(receiver.rank, bytes), header);
  }
  // Has the host publish again, for a rank that has made room in its inbox.
  void republish(Turn& turn, Rank rank) { turn.inboxes.push_back(&at(rank)); }
  // Shows the ranks what this turn has delivered.
  void publish(Turn& turn);

 private:
  void call_round_of_aliases();
  void put_in_service(LocalRank& rank);
  void follow_idleness(LocalRank& target);
  void take_out_of_service(const LocalRank& rank);
  std::vector<Rank> with_entries();
  std::byte* mail_server(Turn& turn, const wire::Header& header);

  const Context& context_;
  const ServerSupport support_;
  Chores& chores_;
  intent::LocalWriters writers_;
  Aliases aliases_{[this] { call_round_of_aliases(); }};
  SparseTable<std::atomic<LocalRank*>> by_rank_;
  bool has_ended_ = false;               // worlds whose ranks are yet to be hidden
  std::map<Rank, LocalRank> for_ended_;  // that one entry
  std::map<Rank, LocalRank> hidden_;
  Snapshot of_hidden_;   // for their counters
  Mutex service_mutex_;  // for changing the next two
  std::map<Rank, LocalRank> entries_;
  Table<std::atomic<LocalRank*>> in_service_;  // with gaps, which new ranks fill
};

}  // namespace tidelock::protocol::data
